package backupjob

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	link = 1 << 20 // bytes a simulated second
	beat = 100 * time.Millisecond
)

func scatter(random *rand.Rand, nodes, pieces int) (held []*Held, bytes int64) {
	for i := range pieces {
		h := &Held{Piece: &pb.Piece{Number: int64(i), Bytes: link/2 + random.Int64N(link)}}
		for _, n := range random.Perm(nodes)[:3] {
			h.Nodes = append(h.Nodes, fmt.Sprint("node-", n))
		}
		held, bytes = append(held, h), bytes+h.Bytes
	}
	return held, bytes
}

// simulate runs a board on links that a node's copies share, until it is done or has an orphan.
func simulate(t *testing.T, held []*Held, speed map[string]float64, fault func(*Copy) (Failure, bool)) (time.Duration, *Held) {
	b, start := NewBoard(held), time.Unix(1, 0)
	left, finished := map[*Copy]float64{}, map[int64]bool{}
	now := start
	for ; !b.Done(); now = now.Add(beat) {
		if orphan := b.Orphan(now); orphan != nil || now.Sub(start) > time.Hour {
			return now.Sub(start), orphan
		}
		for _, c := range b.Start(now, 0) {
			if finished[c.Piece] || !slices.Contains(held[c.Piece].Nodes, c.Node) {
				t.Fatalf("%s was given piece %d, which is done or not its own", c.Node, c.Piece)
			}
			left[c] = float64(held[c.Piece].Bytes)
		}
		sharing := map[string]float64{}
		for c := range left {
			if !b.Current(c) {
				delete(left, c)
			} else if why, failed := fault(c); failed {
				b.Fail(c, why, now)
				delete(left, c)
			} else {
				sharing[c.Node]++
			}
		}
		for c := range left {
			sent := link * beat.Seconds() / sharing[c.Node]
			if factor, slow := speed[c.Node]; slow {
				sent *= factor
			}
			b.Sent(c, int64(sent))
			if left[c] -= sent; left[c] <= 0 {
				b.Finish(c)
				finished[c.Piece] = true
				delete(left, c)
			}
		}
	}
	if len(finished) != len(held) {
		t.Fatalf("the board is done after %d of %d pieces", len(finished), len(held))
	}
	return now.Sub(start), nil
}

func TestBoardKeepsEveryLinkBusy(t *testing.T) {
	slowtest.SkipIfShort(t)
	const nodes = 30
	healthy := func(*Copy) (Failure, bool) { return 0, false }
	failing := func(why Failure) func(*Copy) (Failure, bool) {
		return func(c *Copy) (Failure, bool) { return why, c.Node == "node-1" || c.Node == "node-2" }
	}
	for name, test := range map[string]struct {
		speed        map[string]float64
		fault        func(*Copy) (Failure, bool)
		links, limit float64
	}{
		"even":      {nil, healthy, nodes, 1.15},
		"slow":      {map[string]float64{"node-1": 0.02}, healthy, nodes - 1, 1.5},
		"dead":      {nil, failing(Silent), nodes - 2, 1.4},
		"restarted": {nil, failing(Lost), nodes - 2, 1.4},
		"denied":    {nil, failing(Troubled), nodes - 2, 1.4},
	} {
		var worst float64
		for seed := range uint64(10) {
			held, bytes := scatter(rand.New(rand.NewPCG(seed, 0)), nodes, 11*nodes)
			took, orphan := simulate(t, held, test.speed, test.fault)
			ratio := took.Seconds() / (float64(bytes) / link / test.links)
			if worst = max(worst, ratio); orphan != nil || ratio > test.limit {
				t.Errorf("%s, seed %d: took %.2f of the links' time, with the orphan %v", name, seed, ratio, orphan)
			}
		}
		t.Logf("%s: at worst %.2f", name, worst)
	}
}

func TestBoardGivesUpOnlyOnAPieceThatNobodyHas(t *testing.T) {
	for why, wantOrphan := range map[Failure]bool{Lost: true, Silent: true, Troubled: false} {
		held, _ := scatter(rand.New(rand.NewPCG(1, 0)), 3, 5)
		_, orphan := simulate(t, held, nil, func(*Copy) (Failure, bool) { return why, true })
		if (orphan != nil) != wantOrphan {
			t.Errorf("with failure %d everywhere, the orphan is %v", why, orphan)
		}
	}
}

func TestBoardAsksTheNodeThatHasCopiedAPiece(t *testing.T) {
	held, _ := scatter(rand.New(rand.NewPCG(1, 0)), 5, 40)
	for _, h := range held {
		h.CopiedBy = h.Nodes[2]
	}
	simulate(t, held, nil, func(c *Copy) (Failure, bool) {
		if c.Node != held[c.Piece].CopiedBy {
			t.Errorf("piece %d is copied again on %s", c.Piece, c.Node)
		}
		return 0, false
	})
}

func TestARateLimitKeepsASlowCopyOnlyIfItSetsItsPace(t *testing.T) {
	const piece, slow = 100 << 20, 100 << 10 // bytes, and bytes a second
	for limit, moves := range map[int64]bool{0: true, 1000 * slow: true, slow: false} {
		nodes := []string{"slow", "fast"}
		b := NewBoard([]*Held{{Piece: &pb.Piece{Bytes: piece}, Nodes: nodes}, {Piece: &pb.Piece{Number: 1, Bytes: piece}, Nodes: nodes[1:]}})
		now := time.Unix(1, 0)
		copies := b.Start(now, limit) // in order of node
		for step := range 600 {
			if step < 100 {
				b.Sent(copies[0], piece/100)
			} else if step == 100 {
				b.Finish(copies[0])
			}
			if b.Current(copies[1]) {
				b.Sent(copies[1], slow/10)
			}
			now = now.Add(beat)
			if b.Start(now, limit); limit == slow && step > 100 && !b.Limited() {
				t.Fatal("a copy that runs at the limit is said not to be held to it")
			}
		}
		if moved := !b.Current(copies[1]); moved != moves || copies[1].Node != "slow" {
			t.Errorf("with a limit of %d, the copy on %s was replaced: %t", limit, copies[1].Node, moved)
		}
	}
}

func TestAPieceThatMovedToASlowerNodeMovesOn(t *testing.T) {
	const piece = 100 << 20
	b := NewBoard([]*Held{{Piece: &pb.Piece{Bytes: piece}, Nodes: []string{"a-slow", "b-slower", "c-fast"}}, {Piece: &pb.Piece{Number: 1, Bytes: piece}, Nodes: []string{"c-fast"}}})
	speeds := map[string]int64{"a-slow": piece / 2000, "b-slower": piece / 20000, "c-fast": piece / 200} // a beat
	var copies []*Copy
	var takers []string
	for now := time.Unix(1, 0); !b.Done() && now.Unix() < 120; now = now.Add(beat) {
		for _, c := range b.Start(now, 0) {
			if copies = append(copies, c); c.Piece == 0 {
				takers = append(takers, c.Node)
			}
		}
		for _, c := range copies {
			if !b.Current(c) {
				continue
			}
			if b.Sent(c, speeds[c.Node]); c.sent >= piece {
				b.Finish(c)
			}
		}
	}
	if !b.Done() || len(takers) != 3 {
		t.Errorf("the piece went to %v, and is done: %t", takers, b.Done())
	}
}

// A speed is measured only while a node copies, so one of zero would otherwise last for ever.
func TestAnIdleNodeThatLastMovedNothingTakesAFailingNodesPiece(t *testing.T) {
	t.Run("silent", func(t *testing.T) { testIdleNodeTakesPiece(t, Silent) })
	t.Run("troubled", func(t *testing.T) { testIdleNodeTakesPiece(t, Troubled) })
}

func testIdleNodeTakesPiece(t *testing.T, why Failure) {
	b := NewBoard([]*Held{
		{Piece: &pb.Piece{Number: 0, Bytes: link}, Nodes: []string{"idle"}},
		{Piece: &pb.Piece{Number: 1, Bytes: link}, Nodes: []string{"failing", "idle"}},
	})
	now := time.Unix(1000, 0)
	first := b.Start(now, link)
	for range time.Minute / beat {
		now = now.Add(beat)
		b.Start(now, link)
	}
	for _, c := range first {
		if c.Node == "idle" {
			b.Finish(c) // all its files were stored already
		} else if b.Current(c) {
			b.Fail(c, why, now)
		}
	}
	for range pieceTimeout / beat {
		now = now.Add(beat)
		for _, c := range b.Start(now, link) {
			if c.Node == "idle" {
				return
			}
			b.Fail(c, why, now)
		}
	}
	t.Error("the piece still waits for the failing node")
}

// Equal nodes store fewer bytes a second of pairs that are small or compress well.
func TestAPieceIsNotBegunAgainForWhatItHolds(t *testing.T) {
	if err := copyUnlikePieces(1); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "A backup can write a shard of tiny pairs more than once", `took [34] copies, and are done: true`, copyUnlikePieces(2.5))
}

// copyUnlikePieces has three equal nodes copy two pieces, one of which is so many times slower to store. It fails unless each is copied once.
func copyUnlikePieces(slower float64) error {
	const piece = 100 << 20
	nodes := []string{"a", "b", "idle"}
	b := NewBoard([]*Held{{Piece: &pb.Piece{Bytes: piece}, Nodes: nodes}, {Piece: &pb.Piece{Number: 1, Bytes: piece}, Nodes: nodes}})
	speeds := []int64{piece / 100, int64(piece / 100 / slower)} // a beat, by piece
	var copies []*Copy
	for now := time.Unix(1, 0); !b.Done() && now.Unix() < 120; now = now.Add(beat) {
		copies = append(copies, b.Start(now, 0)...)
		for _, c := range copies {
			if !b.Current(c) {
				continue
			}
			if b.Sent(c, speeds[c.Piece]); c.sent >= piece {
				b.Finish(c)
			}
		}
	}
	if !b.Done() || len(copies) != 2 {
		return fmt.Errorf("two pieces took %d copies, and are done: %t", len(copies), b.Done())
	}
	return nil
}
