# A leader called a keeper without pause if its copy took nothing

- **Found by** the simulation of a catalog's life, which hung.
- **How it showed.** The leader sent calls, or whole checkpoints, as fast as it could to a newcomer whose copy a forced recovery had closed, and to a keeper with another history.
- **Cause.** It paused only after a call had failed.
- **Fix.** It also pauses after an answer that shows no progress.
- **Cost.** None.
- **Test.** `TestSimulatedLivesOfACatalog`, whose clock cannot advance while a goroutine spins.
