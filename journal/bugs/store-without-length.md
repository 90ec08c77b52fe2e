# A store that sent no Content-Length could not be read

**Found by** a reading of other systems' bug reports, and shown on a mock server.

**How it showed.** Behind a proxy that sends whole objects in chunks, every read failed.

**Cause.** A read had to state the object's size.

**Fix.** The size may be unknown, and the body's end then gives it. The manifest's SHA-256 decides anyway. A body that breaks is resumed as before.

**Tests.** `TestAnObjectMayComeWithoutItsLength` and `TestAStoreThatStatesNoSizes`.

**Cost.** From such a store, a restore does not notice bytes past a file's size in the manifest. It never uses them.
