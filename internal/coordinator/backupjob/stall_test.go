package backupjob

import (
	"math/rand/v2"
	"testing"
	"time"
)

// storeWaits runs a board on which each copy hears nothing from the store for its node's wait, and is then done.
func storeWaits(held []*Held, limit int64, wait func(node string) time.Duration) (took time.Duration, copies int) {
	b, began := NewBoard(held), map[*Copy]time.Duration{}
	for ; !b.Done() && took < time.Hour; took += beat {
		for _, c := range b.Start(time.Unix(1, 0).Add(took), limit) {
			began[c] = took
			copies++
		}
		for c, at := range began {
			switch {
			case !b.Current(c):
				delete(began, c)
			case took-at >= wait(c.Node):
				b.Sent(c, held[c.Piece].Bytes)
				b.Finish(c)
			default:
				b.Waited(c, took-at)
			}
		}
	}
	return took, copies
}

// The other nodes finish before their speeds are known, and a rate limit forbids restarting a copy for being slow.
func TestANodeThatIsCutOffFromTheStoreLosesItsPieces(t *testing.T) {
	for seed := range uint64(20) {
		held, _ := scatter(rand.New(rand.NewPCG(seed, 0)), 6, 30)
		took, _ := storeWaits(held, int64(seed%2)<<20, func(node string) time.Duration {
			if node == "node-2" {
				return 2 * time.Hour
			}
			return beat
		})
		if took > storeSilence.After(1)+time.Second {
			t.Errorf("seed %d: the backup took %v", seed, took)
		}
	}
}

func TestASlowStoreDoesNotKeepPiecesMoving(t *testing.T) {
	for seed := range uint64(20) {
		held, _ := scatter(rand.New(rand.NewPCG(seed, 0)), 6, 60)
		took, copies := storeWaits(held, 0, func(string) time.Duration { return 5 * time.Second })
		if took > 35*time.Second || copies > len(held)*5/4 {
			t.Errorf("seed %d: %d pieces took %v and %d copies", seed, len(held), took, copies)
		}
	}
}

func TestACutIsGivenUpIfAPiecesLastHolderCannotReachTheStore(t *testing.T) {
	for name, c := range map[string]struct {
		holders, broken []string
		mended, want    bool
	}{
		"its last holder is cut off":  {holders: []string{"a"}, broken: []string{"a"}, want: true},
		"the path is mended in time":  {holders: []string{"a"}, broken: []string{"a"}, mended: true},
		"another holder is left":      {holders: []string{"a", "b"}, broken: []string{"a"}},
		"a new cut would be the same": {holders: []string{"a", "b", "c"}, broken: []string{"a", "b", "c"}},
	} {
		held, _ := scatter(rand.New(rand.NewPCG(1, 0)), 3, 1)
		held[0].Nodes = c.holders
		b, now := NewBoard(held), time.Unix(1, 0)
		if b.NoteBrokenPaths(c.broken, now); b.Orphan(now.Add(pieceTimeout/2)) != nil {
			t.Errorf("%s: the cut is given up at once", name)
		}
		if c.mended {
			b.NoteBrokenPaths(nil, now.Add(pieceTimeout/2))
		}
		b.NoteBrokenPaths(c.broken, now.Add(pieceTimeout))
		if got := b.Orphan(now.Add(pieceTimeout)) != nil; got != c.want {
			t.Errorf("%s: giving up is %v", name, got)
		}
	}
}

func TestACutIsKeptWhileItsLastHolderStoresFiles(t *testing.T) {
	held, _ := scatter(rand.New(rand.NewPCG(1, 0)), 3, 1)
	held[0].Nodes = []string{"a"}
	b, now := NewBoard(held), time.Unix(1, 0)
	b.NoteBrokenPaths(held[0].Nodes, now)
	b.Sent(b.Start(now, 0)[0], 1)
	if b.NoteBrokenPaths(held[0].Nodes, now.Add(pieceTimeout)); b.Orphan(now.Add(pieceTimeout)) != nil {
		t.Error("the cut is given up")
	}
}

func TestACopyIsNotStalledByAWaitThatIsUsualForItsStore(t *testing.T) {
	held, _ := scatter(rand.New(rand.NewPCG(1, 0)), 3, 6)
	b := NewBoard(held)
	copies := b.Start(time.Unix(1, 0), 0)
	// A wait that led to nothing says nothing about the store.
	b.Waited(copies[0], time.Hour)
	b.Sent(copies[0], 0)
	if !b.Waited(copies[1], 10*time.Second) {
		t.Error("a silence of 10 s is no stall before the store has taken a file")
	}
	b.Waited(copies[1], 0)
	b.Sent(copies[1], 1)
	if b.Waited(copies[2], 20*time.Second) || !b.Waited(copies[2], time.Minute) {
		t.Error("where a file took 10 s, a silence of a minute is a stall and one of 20 s is not")
	}
}
