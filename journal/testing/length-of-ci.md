# What sets the length of CI

## The problem

A full run took 1,556 to 1,709 s on 32 cores, for a goal of 900. The slower run's stages:

| Stage | Seconds | What it waited for |
|---|---|---|
| Work that only needs CPU | 724 | `raced_seeds`. Every other check had ended after 310 s. The three dearest tests cost 60 to 70 CPU seconds a seed even without the race detector, and a simulation has two cores |
| Tests that use real time | 747 | `race`: 2,070 s of packages, three at a time, of which `node` had 496 and `formats` 367. The models took 542 s on one core, and the other checks 279 to 408 |
| `large` and `servers` | 182 | `servers` |
| The rest | 55 | |

So for about half of the run, most cores were idle.

## What changed

No test changed. The gains are computed from that run's times.

| Change | Gains alone |
|---|---|
| `raced_seeds` and `models` start first, and go on at the lowest priority once the rest of their stage has ended | About 400 s |
| Five packages that only compute move to that stage. They cost 600 CPU seconds, and passed on cores at a load of ten each | About 120 s, less 20 to 60 s in the first stage |
| The short raced packages run four at a time, once `e2e` and `processes` have ended | About 150 s, down to the 496 s of `node` |

That leaves about 1,100 s.

## What was not done

- **More tests of `node` at once.** They mostly wait, and use a third of a core each. But `processes` and the short packages after it take as long, and starting those sooner would put tests of timeouts beside the heaviest checks.
- **`large` and `servers` beside other checks** would gain 180 s, with the same risk.
- **One overlay for all raced builds** would save 470 CPU seconds, or 15 s, and would change the runtime under every test on a simulated clock.
- **Cheaper seeds.** The profile is flat: measuring shards takes 14%, and allocation 8%.

To reach 900 s, the tests of `node` and `formats` and the fault tests on real processes would have to move to a simulated clock.
