package replication

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// These tests count what a request costs in a sound cluster.

// quieten stops the clients, lets the groups come to rest, and shows watch every later frame with its envelopes.
func (w *world) quieten(watch func([]*wire.Envelope)) {
	w.clients.stopped, w.shape.mixed = true, false
	w.hurryFills(0)
	w.awaitWhole()
	w.clients.serveAll(time.Minute)
	w.runFor(30 * time.Second)
	w.lag = func(_ *simConnection, frame *wire.Frame) time.Duration {
		watch(envelopesOf(frame))
		return 0
	}
}

func envelopesOf(frame *wire.Frame) (envelopes []*wire.Envelope) {
	for data, e := bufio.NewReader(bytes.NewReader(frame.Data)), new(wire.Envelope); protodelim.UnmarshalFrom(data, e) == nil; e = new(wire.Envelope) {
		envelopes = append(envelopes, e)
	}
	return envelopes
}

// framesForPuts returns how many frames each of a series of puts adds to the links' beats.
func (w *world) framesForPuts(r *simRecord, pause time.Duration) float64 {
	const puts = 100
	frames := 0
	w.shape.latency = time.Millisecond
	w.quieten(func([]*wire.Envelope) { frames++ })
	w.runFor(puts * pause)
	frames = -frames
	for range puts {
		w.clients.start(r.keys.lo, true)
		w.runFor(pause)
	}
	return float64(frames) / puts
}

// Raft by itself takes eight. The slack is for the simulation's rare long delays, which bring in the witnesses.
func TestAPutTakesFewFrames(t *testing.T) {
	for name, c := range map[string]struct {
		pause time.Duration
		most  float64
	}{"alone": {5 * time.Second, 7}, "among others": {70 * time.Millisecond, 5}} {
		t.Run(name, func(t *testing.T) {
			playScript(t, 6, func(w *world, r *simRecord) {
				if frames := w.framesForPuts(r, c.pause); frames > c.most || frames < 3 {
					w.failf("a put takes %.1f frames, want at most %v", frames, c.most)
				}
			})
		})
	}
}

func TestFollowersSoonApplyALonePut(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		w.shape.latency = time.Millisecond
		w.quieten(func([]*wire.Envelope) {})
		applied := func(member int) uint64 { return w.machineOf(r, r.want.Members[member]).handle.Status().Applied }
		const puts = 50
		late := 0
		for range puts {
			before := applied(0)
			w.clients.start(r.keys.lo, true)
			if w.runFor(defaultBeat / 2); min(applied(0), applied(1), applied(2)) == before {
				late++
			}
			w.runFor(3100 * time.Millisecond)
		}
		if late > puts/4 {
			w.failf("%d of %d puts were not applied everywhere within half a beat", late, puts)
		}
	})
}

func TestRequestsSeldomAskTheWitnessesWhereEveryMachineIsBusy(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		const requests = 200
		w.shape.latency = 80 * time.Millisecond
		asked := 0
		w.quieten(func(envelopes []*wire.Envelope) {
			for _, e := range envelopes {
				if e.Kind == wire.Envelope_CERTIFY || e.WantsFirm {
					asked++
				}
			}
		})
		for i := range requests {
			w.clients.start(r.keys.lo, i%2 == 0)
			w.runFor(time.Second)
		}
		if asked > requests/2 {
			w.failf("%d requests had %d members ask their witnesses", requests, asked)
		}
	})
}

// A member that loses its leader asks the first in line to stand, which may just have done so.
func TestAHelloThatCrossesACampaignDoesNotRepeatIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		if len(newWorld(seed, nil).nodes) != 3 {
			continue
		}
		if _, failure := simulateWith(seed, nil, func(w *world) {
			w.begin()
			r := w.catalog.record(catalogGroup)
			w.slowLinks(func(e *wire.Envelope) string {
				if isPreVote(e) {
					return "pre-vote"
				}
				return ""
			})
			w.crash(w.leaderFirst(r)[0])
			if !w.runUntil(5*time.Minute, func() bool { return w.leads(r) }) {
				w.failf("nobody was elected%s", w.describe())
			}
		}); failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
}
