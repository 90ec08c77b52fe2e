# The Go client applied a put twice with some dialers

- **Found by** an independent test of clients.
- **How it showed.** With a dialer whose connections have no `RemoteAddr`, a connection that broke between a put's commit and its answer made the client send the put again, undoing another client's
  acknowledged write. If it could not reconnect, it said that nothing was changed.
- **Cause.** The router took a peer without an address to mean that gRPC had opened no stream. That address comes from the application's connection.
- **Fix.** It looks at the peer's `AuthInfo`, which our own credentials always set. Nothing else decides by the address.
- **Test.** `TestAWriteOnAConnectionWithoutAnAddressIsNeverRepeated` in `internal/transport/route`.
- **Cost.** None.
