package coordinator

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestABrokenStorePathIsForgottenOnlyOnceItHasPassed(t *testing.T) {
	const url = "s3://bucket/b"
	paths := new(storePaths)
	want := func(when string, suspects int, broken map[string]string) {
		t.Helper()
		if got := paths.broken(); !maps.Equal(got, broken) || len(paths.of("a"))+len(paths.of("b")) != suspects {
			t.Errorf("%s: %v are broken, and the suspects are %v", when, got, paths.byURL[url].causes)
		}
	}
	record := func(round storeRound) { paths.byURL[url].record(round) }
	silent := map[string]string{"a": "no answer"}

	paths.suspect("a", url, backupRoot{[]byte("digest"), "point"})
	paths.suspect("b", url, backupRoot{[]byte("digest"), "point"})
	record(storeRound{results: silent})
	want("with b absent", 2, silent)

	old := paths
	paths = new(storePaths)
	for _, node := range []string{"a", "b"} {
		paths.inherit(node, old.of(node))
	}
	want("under a new leader", 2, silent)
	if s := paths.byURL[url]; string(s.root.digest) != "digest" || s.root.point != "point" || s.needed.UnixMilli() != old.byURL[url].needed.UnixMilli() {
		t.Errorf("the new leader has %+v", s)
	}
	record(storeRound{})
	want("before other nodes have joined", 2, silent)
	record(storeRound{down: true})
	want("while the store is down", 1, nil)
	record(storeRound{results: silent})
	want("once it is back", 1, silent)
	record(storeRound{results: map[string]string{"a": ""}})
	want("once the path is mended", 0, nil)
}

func TestOnlyANodeThatAloneFailsLargeUploadsIsBlamed(t *testing.T) {
	for want, large := range map[string]storeRound{"too large": {results: map[string]string{"a": "too large"}}, "": {down: true}} {
		s, trials := new(suspectedStore), 0
		test := func() map[string]string {
			return s.test(map[string]string{"a": ""}, map[string]int64{"a": 1 << 20}, func(_ map[string]string, size int64) storeRound {
				if size == 0 {
					return storeRound{results: map[string]string{"a": ""}}
				}
				trials++
				return large
			}).results
		}
		if got := test(); !maps.Equal(got, map[string]string{"a": want}) {
			t.Errorf("the results are %q, not %q", got, want)
		}
		if s.largeDue = time.Now().Add(time.Hour); len(test()) > 0 || trials != 1 {
			t.Errorf("the next round has a result, or there were %d large trials", trials)
		}
	}
}

func TestTheStoreOfAJobThatWaitsIsTried(t *testing.T) {
	l := newTestLeader(t)
	l.probes = map[uint64]*survey{}
	url := l.openBackup("waiting").Backup.Request.Url
	synctest.Test(t, func(t *testing.T) {
		l.tryNeededStores()
		if all := slices.Collect(maps.Values(l.probes)); len(all) != 1 || all[0].order.Url != url {
			t.Errorf("the probes are %v", all)
		}
	})
}
