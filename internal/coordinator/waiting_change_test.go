package coordinator

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// forgetAnswers answers other commands until the catalog has forgotten every earlier answer.
func (l testLeader) forgetAnswers() {
	l.t.Helper()
	first := l.catalog.Revision() << 32
	for token := first; token == first || l.catalog.Answer(first) != nil; token++ {
		if err := l.tryOnce(token, refuse); err != nil {
			l.t.Fatal(err)
		}
	}
}

// startChange runs a try of r as ChangeTable does, and returns once it waits. The test stands in for the rounds.
func (l testLeader) startChange(r *api.ChangeTableRequest) <-chan error {
	if l.roundRequests == nil {
		l.roundRequests, l.ctx = make(chan roundRequest), context.Background() // there is no quorum to name another leader
	}
	ctx, result := l.t.Context(), make(chan error, 1)
	go func() {
		_, err := once(ctx, l.leader, r, func() (any, error) { return nil, l.changeTable(ctx, r) })
		result <- err
	}()
	synctest.Wait()
	return result
}

// serveRound applies the change that waits for a round, after meanwhile.
func (l testLeader) serveRound(meanwhile func()) {
	request := <-l.roundRequests
	commands := request.commands()
	meanwhile()
	request.outcome <- l.try(commands...)
	synctest.Wait()
}

func (l testLeader) locked(change func()) {
	defer l.lock()()
	change()
}

func TestAChangeOutlastsTheAnswersThatAreGivenWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLeader(t)
		r := l.request(rename, "first", "second")
		result := l.startChange(r)
		l.forgetAnswers()             // while it waits for a round
		l.serveRound(l.forgetAnswers) // while it is proposed
		select {
		case err := <-result:
			t.Fatalf("before it has begun, the rename gave %v", err)
		default:
		}
		l.serveRound(func() {})
		l.forgetAnswers() // while it waits for its shard
		l.locked(l.settle)
		if err := <-result; err != nil || l.view.Named("second") == nil {
			t.Errorf("the rename gave %v, and the table is %v", err, l.view.Named("second"))
		}

		// Nobody has followed it since, so a repeat cannot tell whether it was applied.
		l.mustChange(create, "first", "")
		result = l.startChange(r)
		l.serveRound(func() {})
		if err := <-result; api.ReasonOf(err) != api.Reason_REASON_OUTCOME_UNKNOWN {
			t.Errorf("a late repeat gave %v", err)
		}
	})
}

func TestAWaitingTryDoesNotActAfterAnothersForgottenRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLeader(t)
		r := l.request(drop, "first", "")
		defer l.follow(r)()
		if err := l.tryOnce(r.Token, refuse); err != nil {
			t.Fatal(err)
		}
		l.forgetAnswers()
		commands, _, _ := l.nextChange(r)
		if err := l.try(commands...); !errors.Is(err, catalog.ErrForgotten) || l.overtaken(r, err) || l.view.Named("first").State != pb.TableRecord_READY {
			t.Errorf("the drop gave %v, and the table is %v", err, l.view.Named("first"))
		}
		if err := <-l.startChange(r); api.ReasonOf(err) != api.Reason_REASON_REFUSED {
			t.Errorf("a repeat gave %v", err)
		}
	})
}

func TestARenameDoesNotBeginWhileMostOfItsShardsDisksHaveNoFreeByte(t *testing.T) {
	const size = 1 << 30
	l := newTestLeader(t)
	fill := func(node string, free int64) {
		l.view.Take(node, &pb.Report{Disk: &pb.DiskReport{Total: size, Used: size - free, State: pb.DiskReport_FULL}})
	}
	begins := func(action api.ChangeTableRequest_Action) bool {
		commands, _, stuck := l.nextChange(l.request(action, "first", "second"))
		return len(commands) > 0 && stuck == nil
	}
	fill("node-0", 0)
	fill("node-1", size/100)
	if fill("node-2", size/100); !begins(rename) {
		t.Error("a rename waits though two disks have room for it")
	}
	if fill("node-1", 0); begins(rename) || !begins(drop) {
		t.Errorf("with two disks that have no room, a rename begins: %t, and a drop: %t", begins(rename), begins(drop))
	}
}

func TestTheOldNameServesUntilARenamesFenceIsCommitted(t *testing.T) {
	l := newTestLeader(t)
	before, err := l.locate(&api.LocateRequest{Table: "first"})
	if err != nil {
		t.Fatal(err)
	}
	commands, _, _ := l.nextChange(l.request(rename, "first", "second"))
	l.apply(commands...)
	during, err := l.locate(&api.LocateRequest{Table: "first"})
	if err != nil || during.Version != before.Version || !slices.ContainsFunc(l.shards()[0].Fences, func(f *pb.Fence) bool { return f.Refuses(during.TableId, during.Version) }) {
		t.Errorf("the old name gives %v (%v), and the fences are %v", during, err, l.shards()[0].Fences)
	}
	if _, err := l.locate(&api.LocateRequest{Table: "second"}); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("the new name gives %v", err)
	}
}

// Its shard has all its nodes, as one on full disks does, but commits nothing.
func TestAChangeThatMakesNoProgressSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLeader(t)
		result := l.startChange(l.request(rename, "first", "second"))
		l.serveRound(func() {})
		time.Sleep(stallTimeout)
		if len(result) > 0 {
			t.Fatalf("before its time, the rename gave %v", <-result)
		}
		select {
		case err := <-result:
			if api.ReasonOf(err) != api.Reason_REASON_OUTCOME_UNKNOWN || !strings.Contains(err.Error(), "not finished") || !strings.Contains(err.Error(), "shard 1 ") {
				t.Errorf("the rename gave %v", err)
			}
		case <-time.After(changeTimeout):
			t.Fatal("the rename says nothing")
		}
		if l.settle(); l.view.Named("second").GetState() != pb.TableRecord_READY {
			t.Errorf("once its shard has committed, the table is %v", l.view.Named("second"))
		}
	})
}
