package coordinator

import (
	"errors"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

func TestAShardOfManyTablesIsSummedInPartsThatFitAMessage(t *testing.T) {
	const tables = 1_000_000
	l := newTestLeader(t)
	first := l.view.Named("first").Id
	for s := range l.view.ShardsIn(keys.TableSpan(first)) {
		s.End = keys.Encode(first+tables, nil)
	}
	var selected []*pb.TableRecord // the tables between these are summed too
	for id := first; id < first+tables; id += 1000 {
		selected = append(selected, &pb.TableRecord{Id: id})
	}
	largest := &pb.Totals{Keys: math.MaxUint64, Bytes: math.MaxUint64, Checksum: math.MaxUint64}
	perTable := (catalog.Copies + 1) * proto.Size(&pb.ReplicaSums{Tables: map[uint64]*pb.Totals{math.MaxUint64: largest}})

	spans, _ := l.spansOf(selected)
	for _, span := range spans {
		from, to := span.Tables()
		if size := int(to-from+1) * perTable; size > rpc.MaxMessage {
			t.Errorf("the sums of tables %d to %d may take %d bytes", from, to, size)
		}
		for len(selected) > 0 && span.Contains(keys.Encode(selected[0].Id, nil)) {
			selected = selected[1:]
		}
	}
	if len(selected) > 0 {
		t.Errorf("table %d is left out", selected[0].Id)
	}
}

func TestVerifyPassesOverNothingInSilence(t *testing.T) {
	l := newTestLeader(t)
	l.mustChange(rename, "first", "second")
	if v, err := newVerification(l.host.Layout(), nil); err != nil || len(v.records) != 1 {
		t.Errorf("while the table is renamed, verifying selects %v, with the error %v", v, err)
	}
	if _, err := newVerification(l.host.Layout(), []string{"first", "typo"}); err == nil || !strings.Contains(err.Error(), "typo") {
		t.Errorf("a pattern that matches nothing gave %v", err)
	}
}

func TestATableDroppedWhileItIsVerifiedDoesNotPassAsEmpty(t *testing.T) {
	l := newTestLeader(t)
	l.mustChange(create, "kept", "")
	v, err := newVerification(l.host.Layout(), nil)
	if err != nil {
		t.Fatal(err)
	}
	results := v.sortByID()
	l.mustChange(drop, "first", "")
	for _, when := range []string{"during", "after"} {
		results[0].Problem = ""
		if v.conclude(l.host.Layout()); results[0].Problem == "" || results[1].Problem != "" || results[1].MatchesBackup {
			t.Errorf("%s the drop, the results are %v", when, results)
		}
		if when == "during" {
			l.settle()
		}
	}
}

func TestVerifyDoesNotWaitForAShardThatADropHasRemoved(t *testing.T) {
	l, tries := newTestLeader(t), 0
	part := persist(t.Context(), func() summed {
		if tries++; tries > 1 {
			t.Fatal("it tried again")
		}
		return l.sumFirst(t.Context(), keys.TableSpan(1<<50))
	})
	if part.problem != tableDropped {
		t.Errorf("the problem is %q", part.problem)
	}
}

func TestSlowTriesDoNotUseUpVerifysTimeout(t *testing.T) {
	for took, want := range map[time.Duration]bool{20 * time.Second: true, time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := persist(t.Context(), func() summed {
				if time.Sleep(took); time.Since(began) < 90*time.Second {
					return summed{problem: "a node fell silent"}
				}
				return summed{}
			})
			if (got.problem == "") != want {
				t.Errorf("with tries of %v, it ended after %v with %q", took, time.Since(began), got.problem)
			}
		})
	}
}

func TestAVerifyBesideAStuckPlanIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLeader(t)
		l.apply(l.openRestore("stuck", "a"))
		if _, err := l.beginVerification(t.Context(), nil); api.ReasonOf(err) != api.Reason_REASON_REFUSED || !strings.Contains(err.Error(), "job stuck") {
			t.Errorf("got %v", err)
		}
	})
}

func TestVerifyFindsALeaderThatTheReportsDoNotName(t *testing.T) {
	follows, silent := api.NotLeader(""), errors.New("it does not answer")
	for name, c := range map[string]struct {
		answers map[string]error
		want    error
	}{
		"the last leads": {map[string]error{"a": follows, "b": silent}, nil},
		"none leads":     {map[string]error{"a": follows, "b": follows, "c": follows}, errNoLeader},
		"one is silent":  {map[string]error{"a": follows, "b": silent, "c": follows}, silent},
	} {
		response, err := askWhoeverLeads([]string{"a", "b", "c"}, func(address string) (*pb.ChecksumResponse, error) {
			return &pb.ChecksumResponse{}, c.answers[address]
		})
		if !errors.Is(err, c.want) || (response == nil) != (err != nil) {
			t.Errorf("if %s, the answer is %v, with the error %v", name, response, err)
		}
	}
}
