package replication

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A follower that was stalled answers all the heartbeats that it missed at once.
func TestABurstOfHeartbeatAnswersCausesOneAppend(t *testing.T) {
	c, a, _, late := asleepThree(t)
	c.hold(late)
	// An acknowledgement that was still on its way would end the probing.
	resume := c.hold(a)
	late.replica.hello(1, 0)
	c.eventually("all that it has sent has arrived", func() bool {
		return slices.ContainsFunc(takeLetters(a), func(l letter) bool { return l.Kind == wire.Envelope_HELLO && l.From == 3 })
	})
	resume()
	a.call(func() { a.replica.lostTouch(3) })
	c.put(2, strings.Repeat("x", 1000))
	c.awaitLetter(late, "the first probe arrives", hasEntries)
	takeLetters(late)

	release, from := c.hold(a), c.process("a").host.peer("c", nil)
	answer := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(a.Status().Term)}
	for range 1000 {
		a.receive(letter{from, &wire.Envelope{Group: 1, From: 3, To: 1, Run: late.replica.run, Raft: encode(answer)}})
	}
	release()
	a.call(func() {})
	a.call(func() { a.replica.hello(3, 0) }) // arrives after all that the burst caused
	appends := 0
	c.eventually("the marker arrives", func() (marked bool) {
		for _, l := range takeLetters(late) {
			marked = marked || l.Kind == wire.Envelope_HELLO && l.From == 1 // the other follower may greet it too
			if hasEntries(l.message()) {
				appends++
			}
		}
		return marked
	})
	if appends != 1 {
		t.Errorf("1000 answers caused %d appends, want 1", appends)
	}
}

func TestReceivedEntriesCountUntilTheyAreStored(t *testing.T) {
	c, _, _, _ := asleepThree(t)
	p := c.process("c")
	p.stall.Lock()
	defer p.stall.Unlock()
	syncs := p.syncs.Load()
	c.put(2, strings.Repeat("x", 100_000))
	c.eventually("c waits for its disk", func() bool { return p.syncs.Load() > syncs })
	if used := p.host.inbound.used.Load(); used < 100_000 {
		t.Errorf("%d bytes are counted while 100,000 wait for the disk", used)
	}
}

func TestPeersShareOneLimitOnQueuedBytes(t *testing.T) {
	const peers = 20
	h := watchedPeer().host
	entries := &wire.Envelope{Raft: make([]byte, crowdedQueue)}
	for range peers {
		p := &peer{host: h, node: "stuck", wake: parallel.NewSignal(), ctx: t.Context()}
		if !p.send(entries) {
			t.Fatal("an empty queue refused entries")
		}
		for p.send(entries) {
		}
	}
	if queued := h.outbound.Load(); queued > outboundBytes+peers*2*crowdedQueue {
		t.Errorf("the queues hold %d bytes", queued)
	}
}

// A write whose client has given up is counted by nothing else.
func TestASmallHostKeepsFewLargeProposalsWaiting(t *testing.T) {
	_, a, _, _ := asleepThree(t)
	small, err := newHost(Config{memory: 512 << 20}, a.host.env, a.host.disk)
	if err != nil {
		t.Fatal(err)
	}
	for name, b := range map[string]*budget{"proposals": &small.proposals, "inbound": &small.inbound, "cache": &small.cache} {
		taken := 0
		for b.take(16<<20 + itemOverhead) {
			taken++
		}
		if taken != 2 {
			t.Errorf("%s has room for %d of the largest values", name, taken)
		}
	}
}

func TestAStuckGroupLeavesRoomForOthersProposals(t *testing.T) {
	c, a, _, _ := asleepThree(t)
	release, command := c.hold(a), make([]byte, 1<<20)
	defer release()
	var err error
	for err == nil {
		_, err = a.submit(command, nil)
	}
	if all := &a.host.proposals; !errors.Is(err, ErrBusy) || all.limit-all.used.Load() < all.limit/4 {
		t.Errorf("with %d of %d bytes taken, it gave %v", all.used.Load(), all.limit, err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mail.proposals = nil // they would only take long to commit
}

// No goroutine runs these groups, so all their proposals stay.
func TestTwoStuckGroupsLeaveRoomForOthersProposals(t *testing.T) {
	host, command := &Host{proposals: budget{limit: proposalBytes}}, make([]byte, 1<<20)
	fill := func() (taken int) {
		g := &Group{name: name{1, 1}, host: host, draining: true, status: Status{Leader: Member{1, "a"}}}
		for ; ; taken++ {
			if _, err := g.submit(command, nil); errors.Is(err, ErrBusy) {
				return taken
			} else if err != nil {
				t.Fatal(err)
			}
		}
	}
	if first, second, third := fill(), fill(), fill(); third == 0 {
		t.Errorf("after %d and %d proposals, a third group got no room", first, second)
	}
}

func TestASmallHostSendsFewerSnapshotsAtOnce(t *testing.T) {
	_, a, _, _ := asleepThree(t)
	for memory, want := range map[int64]int{256 << 20: 2, 512 << 20: 2, 768 << 20: 3, 4 << 30: snapshotSlots} {
		host, err := newHost(Config{memory: memory}, a.host.env, a.host.disk)
		if err != nil {
			t.Fatal(err)
		}
		if host.cancel(); cap(host.sendSlots) != want {
			t.Errorf("with %d MiB it sends %d at once, want %d", memory>>20, cap(host.sendSlots), want)
		}
	}
}

func TestNoReceiverTakesEverySendSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{config: Config{memory: 256 << 20}, peers: map[string]*peer{}}
		h.sendSlots = make(chan struct{}, h.config.sendSlots())
		h.ctx, h.cancel = context.WithCancel(t.Context())
		h.cancel() // so that its peers get no links
		take := func(node string, want bool) func() {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			slot, err := h.peer(node, nil).takeSendSlot(ctx)
			if got := err == nil; got != want {
				t.Fatalf("%s gets a slot: %t, want %t", node, got, want)
			}
			return slot.release
		}
		take("slow", true)
		take("slow", false)
		release := take("b", true)
		take("c", false)
		release()
		take("c", true)()
		take("b", true)
	})
}

func TestOnlyLargeEntriesWaitForAPlaceToBeApplied(t *testing.T) {
	slowtest.SkipIfShort(t)
	c, a, _, _ := asleepThree(t)
	for range cap(a.host.appliers) {
		a.host.appliers <- struct{}{}
	}
	c.put(1, "small")
	outcome := proposeAside(a, putCommand(2, strings.Repeat("x", largeEntry)))
	select {
	case err := <-outcome:
		t.Fatalf("it was applied without a place: %v", err)
	case <-time.After(2 * time.Second):
	}
	<-a.host.appliers
	if err := <-outcome; err != nil {
		t.Error(err)
	}
}
