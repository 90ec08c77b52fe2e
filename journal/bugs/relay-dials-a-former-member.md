# A relay passed connections on to whatever had a former member's address

- **Found by** an independent test of credentials, by reading.
- **How it showed.** In a test, a relay connected its caller to another program at an address that a member had left.
- **Cause.** It asked only whether a member had ever answered there.
- **Fix.** Unless it has a working connection to that address, it first checks that a member still answers.
- **Cost.** One more handshake in that case.
- **Test.** `TestARelayDoesNotDialAnAddressThatAMemberHasLeft`.
