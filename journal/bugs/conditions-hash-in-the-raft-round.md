# A conditional write hashed other writes' large values while its Raft group waited

- **Found by** an independent reading of the code. No stall was measured.
- **Cause.** The leader asks whether each entry since a condition's read keeps it true. That decoded the entry, and hashed its value for each condition, whatever its size.
- **Fix.** An entry of over 64 KiB that changes a tested key counts as breaking the condition, which is then tested again outside the group's round.
- **Cost.** A steady stream of such entries can make the conditional write `unavailable`, even if they keep its condition true.
- **Test.** `TestConditionsSurviveOnlyTheWritesThatMeetThem`.
