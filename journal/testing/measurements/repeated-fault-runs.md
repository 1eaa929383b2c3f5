# Repeating the runs that had failed

Date: 2027-01-09. Commit: 9d51ce0. Status: recorded.

Four seeds had failed a check without a known cause. I repeated each once, one at a time, on one host of 32 processors that builds and tests of others overloaded.
These are all the runs. A seed fixes only the order of the faults. **Only 15 GB of disk were available**, so three runs were smaller than those that had failed.

| run | seed | compared with the failed run | load average | longest stall, s | result |
|---|---|---|---|---|---|
| scheduled, c60eac2 | 2763582232 | `local`: an eighth of the size, and no forwarder | 53 to 115 | 30 | pass; an added scrub before any collection restored 337 copies, which were not examined |
| scheduled, de64263 with a patch that lists records | 1824245820 | the same | 49 to 112 | 21 | pass; that scrub restored 61, [none of them needed](../../store/bugs/scrub-restores-at-health-ok.md) |
| upgrade from af1c1a6, copies | 1923850621 | `--rate 600` instead of 3000 | 30 to 96 | 15 | pass, with one failed fold |
| TLS, stripes | 2069775819 | the same options | 76 to 142 | 13 | pass |
| another model's checker, stripes, 100 s | 3714266081 | no sanitizer, no resets, another seed | 33 to 73 | 7 | no violation in 158,250 writes; both scrubs ended |
| [soak](../bugs/soak-limits.md), stripes | | | | | see there |

The last four ran the code that this work landed first. Neither archive of the scheduled runs missed an entry, so [the undecided history](../bugs/undecided-history.md) was reproduced in another way.

## A fold that fails with `no store node has hash`

It recurred once, on a node that still ran af1c1a6, 4.5 s after one cycle had ended and during the next. That stream failed no other fold. All histories passed, no sweep found an owner without a referenced object, and the scrub missed none.
So nothing was lost in this run. That fits [a fold that outlasts a cycle](faults-on-real-machines.md): its unpublished objects are swept, their renewal fails with that message, and the fold is redone from the log.
The log does not name the object's kind, so that cause was inferred. It has since been [reproduced](../../control/bugs/unexplained-errors-in-mixed-clusters.md).

## Not reproduced

No test can show these, since none of them recurred:

- **The divide error of `gc_test`.** The whole binary ran once, and `GcRestartTest` with 20 seeds.
- **The node that exited without a message.** No process exited by itself in any run.
- **The 11 violations under AddressSanitizer.** Their details were never printed. That disk had two restores of unknown outcome, which could then still be applied later. The run above had two as well, and no violation.
