# Three faults that a store's answers cannot settle

Each stays in the known issues. In each, two situations that need opposite actions give Longshore the same answers.

## The notice of a prune whose coordinator has died

A notice names what a prune deletes, so that no copy stores those objects again while [a deletion may still arrive](late-requests.md).

| Sign that the notice is spent | Why it proves nothing |
|---|---|
| There is a new leader | The former one may be paused between two deletions |
| The coordinator has started again on its disk | Its process is gone, but its last requests may be waiting in a gateway. A prune that is alive keeps its notice for just those |
| All the named objects are gone | Another prune or an earlier try may have deleted them. A copy then stores one again, and the late request deletes it from a kept point |
| The prune recorded that it had finished | That covers only a death between the record and the release, which takes one request |

So only the process that has seen every answer can release a notice. It used to try once, and an outage of the store then left the notice for good. A standing backup's next prune now
tries again (`TestAStandingPruneReleasesTheNoticeThatAnOutageHasLeft`). A dead leader's notice holds up no take-over and no prune: only a copy into the repository of what it names, whose refusal gives the command.

## A missing file, without the right to list

S3 answers `403 AccessDenied` both for a missing object and for one that a policy denies for now. The first must fail the job, and the second pause it, and
[taking one for the other was a bug](../bugs/denial-without-the-right-to-list.md). Waiting longer shows nothing, since a policy can be mended after any time. The job pauses, finishes its other tables, and names both causes.

## SeaweedFS with versioning

Version 4.18 reads two more entries than a page holds, drops the deleted ones, and calls a short page the last. Of 2,500 objects:

| Deleted from the start | Listed | `IsTruncated` |
|---|---|---|
| None | 2,500, in three pages | Right |
| 100 | 902 of 2,400 | False |
| 1,500 | 0 of 1,000 | False |

Prunes delete the oldest entries and roots, so the folders soon list as empty. Asking again after the last key would mend the second row, at one more request for every listing of every store, but not the third, which has no last key.
A `max-keys` of 100,000 is refused. Nothing is deleted meanwhile, since a prune needs to see its own mark at the end of the listing. Listing versions instead might work, but takes another right, and was not tried.
