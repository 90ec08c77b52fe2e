# A listing that ended early cost kept points their files

**Found by** an independent test of repositories.

**How it showed.** Two of six points were sound after a prune.

**Cause.** Points and holds that no listing showed seemed to need nothing.

**Fix.** During its last check a prune has an object of its own at the end of both folders, and a listing counts only if it shows that. A known point counts as gone only if a listing and a read agree.

**Wrong guesses and rejected fixes.** Listing twice, or again from the last name, does not help against a gateway that always stops at the same name.

**Cost.** Two more requests for each prune that deletes objects. A listing with a gap in its middle, every time, is still not noticed.

**Tests.** `TestAListingThatEndsEarlyCostsNoObject`.
