# One silent address of a store's name stalled a restore

**Found by** a reading of other systems' bug reports, and shown with two emulators.

**Cause.** Go's dialer gives the first address a large part of the dial's timeout, longer than we wait for a request, and never moves on while that address accepts.

**Fix.** Dials take turns among the addresses, and the next begins after 0.5 s. Dials alone miss a machine that dies with connections in the pool, or that accepts and
hangs. So a connection that is closed after 0.5 s without an answer also puts its address last for 30 s, and empties the idle pool once.

**Test.** `TestConnectionsGoToEveryAddressThatAnswers`.

**Cost.** Each read and write of a connection to a name with several addresses touches one atomic. A cancelled upload can put a healthy address last, which costs a few handshakes.
