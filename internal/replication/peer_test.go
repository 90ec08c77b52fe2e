package replication

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

func TestHostsSendFramesAtTheSameInstants(t *testing.T) {
	const period = frameEvery * defaultBeat
	for _, second := range []time.Time{time.Unix(1_800_000_000, 0), time.Unix(0, 0), time.Unix(-7, 0)} {
		for _, past := range []time.Duration{0, 1, period / 3, period - 1} {
			if got := untilFrames(second.Add(past), period); got != period-past {
				t.Errorf("%v after %v, the wait is %v, want %v", past, second, got, period-past)
			}
		}
	}
}

// watchedPeer returns the one peer of a host that has no timers and no links.
func watchedPeer() *peer {
	h := &Host{config: Config{Name: "a", Beat: defaultBeat, Log: slog.New(slog.DiscardHandler)}, turns: newTurns(), env: new(system)}
	h.runs.admitted = make(chan struct{})
	close(h.runs.admitted)
	h.stamps.host = h
	h.writes.began = map[int64]int{}
	watcher := &Group{draining: true} // so that waking it starts nothing
	p := &peer{host: h, node: "b", wake: parallel.NewSignal(), watchers: map[*Group]struct{}{watcher: {}}}
	h.peers = map[string]*peer{p.node: p}
	p.live.Store(true)
	p.connected.Store(true)
	p.read.Store(nothingRead)
	p.ctx, h.began = context.Background(), time.Now()
	return p
}

// takeBeat reports whether the peer's link has been woken for a frame, and clears that.
func (p *peer) takeBeat() bool {
	select {
	case <-p.wake:
	default:
		return false
	}
	due := p.beatDue
	p.beatDue = false
	return due
}

func TestAPeerIsToldAtOnceThatItIsNotHeard(t *testing.T) {
	p := watchedPeer()
	for beat := 1; beat <= longestGap; beat++ {
		p.host.beat()
		if got, want := p.takeBeat(), beat == deadAfter+1; got != want {
			t.Errorf("after %d silent beats, a frame is due = %v, want %v", beat, got, want)
		}
	}
	p.host.greet()
	if !p.takeBeat() || !p.frame(nil).Deaf {
		t.Error("the regular frames do not repeat it")
	}
}

func TestPeersAreToldAtOnceOfAStalledDisk(t *testing.T) {
	p := watchedPeer()
	h := p.host
	beat := func() bool {
		p.silence.end(false)
		h.beat()
		return p.takeBeat()
	}
	h.watch(&h.writes, func() {
		for n := 1; n <= 2*stalledAfter; n++ {
			if got, want := beat(), n == stalledAfter+1; got != want {
				t.Errorf("%d beats into a write, a frame is due = %v, want %v", n, got, want)
			}
		}
	})
	if !beat() || p.frame(nil).Stalled {
		t.Error("the end of the stall is not told")
	}
}
