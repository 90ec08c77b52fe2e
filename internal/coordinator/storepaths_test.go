package coordinator

import (
	"maps"
	"testing"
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

	paths.suspect("a", url, []byte("digest"))
	paths.suspect("b", url, []byte("digest"))
	record(storeRound{results: silent})
	want("with b absent", 2, silent)

	old := paths
	paths = new(storePaths)
	for _, node := range []string{"a", "b"} {
		paths.inherit(node, old.of(node))
	}
	want("under a new leader", 2, silent)
	if s := paths.byURL[url]; string(s.digest) != "digest" || s.needed.UnixMilli() != old.byURL[url].needed.UnixMilli() {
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
