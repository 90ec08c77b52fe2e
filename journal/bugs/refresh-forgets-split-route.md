# Looking one key up again threw away the route to its neighbours

- **Found by** an independent check of clients' histories.
- **How it showed.** A client read two keys of a table, which then split. A node was killed, so the client looked the second key up again. When the coordinators went down, the first key was unavailable although its shard served.
- **Cause.** A look-up returns routes from its key's shard on, and replaced every cached route that they overlapped. The old route covered both halves, so the left one had none.
- **Fix.** The parts of an old route that a look-up does not cover are kept, on both sides. Routes are only hints, so a wrong one costs a refusal and a look-up. `Ranges` looks such a part up again, as it may hide more boundaries.
- **Left.** A look-up that finds another table under the name still drops all the routes, and so does a cache that is full.
- **Tests.** `TestLookingUpPartOfASplitShardKeepsTheRoutesOfTheRest` and `TestBoundariesAreNotTakenFromATrimmedRoute` in `route`.
