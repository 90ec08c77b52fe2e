package replication

import "testing"

func TestTheLogIsKeptFromASnapshotOnAndTheNextIsHurriedIfItIsNot(t *testing.T) {
	c := three(t, 3, realBeat) // so that c counts as live throughout
	leader := c.replica("a", 1).handle
	r := leader.replica
	c.put(2, "before")
	c.cut("a", "c")
	capture := func() (hurry bool) {
		leader.call(func() { r.leadership.of(3).cancelSnapshot, hurry = func() {}, r.noteCapture(3) })
		return hurry
	}
	// cut reports whether the log is cut past the snapshot, if so many bytes may be kept for it.
	cut := func(copying int64) (past bool) {
		c.put(2, "during")
		leader.call(func() {
			r.trim(r.log.applied, 0, 0, copying)
			past = r.log.record.BaseIndex > r.leadership.of(3).copying.from
		})
		return past
	}
	if capture() || cut(1<<20) || capture() {
		t.Fatal("the entries after a snapshot were cut, although they fit")
	}
	if !cut(0) || !capture() || len(leader.Status().Outrun) > 0 {
		t.Fatal("the snapshot after one that was outrun is not just hurried")
	}
	if cut(0); !capture() {
		t.Fatal("the third is not hurried")
	}
	c.eventually("the member is named", func() bool { return len(leader.Status().Outrun) == 1 })
}
