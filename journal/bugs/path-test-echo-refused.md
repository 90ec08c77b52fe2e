# Servers refused the echo that tests a path for resets

- **Found by** a review of the tests.
- **How it showed.** A path that resets busy connections was often relayed 10 s late, or more.
- **Cause.** The test sends 256 KiB, but its field had the ordinary limit of 16 KiB. When the refusal came before the reset, the test gave no verdict.
- **Fix.** The limit and the test share one constant, `bounds.MaxEcho`.
- **Cost.** Any caller may send that much. The request and the reply count against its role's budget, like any others.
- **Test.** `TestAServerAnswersTheLargeEchoAndNoLongerOne`.
