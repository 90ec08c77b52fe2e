# A campaign was repeated while it was still on its way

- **Found by** `TestACampaignIsNotRepeatedWhileItsMessagesWaitInAQueue`, once a change had shifted its random choices. The code before that change failed on 25 of 444 seeds, none of which the test runs.
- **How it showed.** Over links that queue for 2 s, a replica sent a second pre-vote before the first had arrived. No answer was wrong; an overloaded cluster only had more to do.
- **Cause.** A member that loses its leader asks the first in line to stand. If that one had just stood, it took the hello for news, and forgot that it had tried.
- **Fix.** A hello from a host that has yet to read the last campaign is no reason for another, since that host will answer it. It costs nothing.
- **Test.** `TestAHelloThatCrossesACampaignDoesNotRepeatIt`.
