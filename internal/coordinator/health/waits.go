package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file derives what an unfinished shard waits for, from its record and its reports alone. A shard is finished
// once it is published, has a leader that knows that, has three whole replicas that keep up, and has no order under way.
// Every other shard has at least one Wait. The simulation checks that, and that none is left once all faults are healed.

// A Reason is a kind of step that a shard can wait for.
type Reason int

// A listing of shards names these.
const (
	AwaitsRecovery    Reason = iota // by an operator, since it is lost
	AwaitsOtherHalves               // of a split that its last copy has missed
	AwaitsWitnesses                 // of a restarted replica
	AwaitsReplacement               // of a replica that is lost or damaged
	AwaitsNode                      // which is away, failing or has a disk that does not work
	AwaitsCopy                      // to a new replica
	AwaitsLog                       // on a replica that lags
	AwaitsLateLoad                  // of a late replica
	AwaitsRoom                      // for a replica that must move
	AwaitsReshaping                 // its split or merge

	firstRoutineReason
)

// These are steps of every restore, election or order.
const (
	AwaitsBackupFiles = firstRoutineReason + iota // which are damaged, or which the store does not serve
	AwaitsLoad                                    // of a replica of the first pass
	AwaitsSeal                                    // which needs replicas that agree, and a read-back
	AwaitsStart                                   // of a replica, or its report of that
	AwaitsLeader
	AwaitsRemoval // of a replica that has been replaced
	AwaitsCommit  // of its order, by its leader
	AwaitsUnit    // the other shards of its tables, and then its publishing
	AwaitsAnnouncement
)

// A Wait is one thing that a shard waits for.
type Wait struct {
	Reason Reason
	Node   string // whose step it is; empty if it is no one node's
	Words  string // for the operator
}

func waitOn(reason Reason, node, format string, more ...any) Wait {
	return Wait{reason, node, strings.TrimSuffix(fmt.Sprintf(format, append([]any{node}, more...)...), ": ")}
}

// Waits returns all of a shard's troubles, or else its next routine step. It is empty if the shard is finished.
func (v *View) Waits(s *pb.Shard) []Wait {
	if troubles := v.troubles(s); len(troubles) > 0 {
		return troubles
	}
	if next, unfinished := v.routineStep(s); unfinished {
		return []Wait{next}
	}
	return nil
}

// Explain says in words what a shard waits for; empty if it is finished.
func (v *View) Explain(s *pb.Shard) string { return strings.Join(wordsOf(v.Waits(s)), "; ") }

// Note is Explain for a listing of shards. It leaves routine steps out, and says if the shard is doubled up.
func (v *View) Note(s *pb.Shard) string {
	troubles := v.troubles(s)
	notes := wordsOf(troubles)
	if v.DoubledUp(s) && (len(troubles) == 0 || troubles[0].Reason != AwaitsRecovery) {
		notes = append(notes, "has more than one replica in a zone")
	}
	return strings.Join(notes, "; ")
}

func wordsOf(waits []Wait) (words []string) {
	for _, w := range waits {
		words = append(words, w.Words)
	}
	return words
}

// troubles returns a shard's waits that are not routine.
func (v *View) troubles(s *pb.Shard) []Wait {
	if v.Lost(s) {
		return []Wait{{Reason: AwaitsRecovery, Words: v.lostNote(s)}}
	}
	_, leading := v.Leader(s)
	waits := []Wait{{Reason: AwaitsOtherHalves, Words: v.missedSplitNote(s)}, {Reason: AwaitsWitnesses, Words: v.witnessNote(s)}}
	var awaited []string
	for _, r := range s.Members() {
		if w := v.memberTrouble(s, r, leading); w.Reason == AwaitsWitnesses {
			awaited = append(awaited, v.Report(s, r).WaitingFor...)
		} else {
			waits = append(waits, w)
		}
	}
	if v.LacksData(s) && s.State == pb.Shard_SEALED && v.awaitsBackup(s) {
		words := fmt.Sprintf("it serves again once job %s has loaded another copy from the backup", v.Job(s.Job).Id)
		waits = append(waits, Wait{Reason: AwaitsLateLoad, Words: words})
	}
	for _, words := range v.StuckCopies(s) {
		waits = append(waits, Wait{Reason: AwaitsCopy, Words: words})
	}
	slices.Sort(awaited)
	for _, node := range slices.Compact(awaited) {
		waits = append(waits, waitOn(AwaitsWitnesses, node, "a restarted replica waits to hear from %[1]s (if it will never return, run `longshore recover --gone %[1]s`)"))
	}
	if node, unplaced := v.Unplaced[s.Id]; unplaced {
		waits = append(waits, waitOn(AwaitsRoom, node, "no other disk has room for the replica on %s"))
	}
	switch {
	case s.Split != nil:
		waits = append(waits, Wait{Reason: AwaitsReshaping, Words: "splitting"})
	case s.Reshaping():
		waits = append(waits, Wait{Reason: AwaitsReshaping, Words: "merging"})
	}
	return slices.DeleteFunc(waits, func(w Wait) bool { return w.Words == "" })
}

// memberTrouble returns what is amiss with one member, or the zero Wait. leading is the leader's report, or nil.
func (v *View) memberTrouble(s *pb.Shard, r *pb.Replica, leading *pb.ReplicaReport) Wait {
	switch report := v.Report(s, r); {
	case v.Unrecoverable(s, r):
		return waitOn(AwaitsReplacement, r.Node, "the replica on %s is lost: %s", report.GetNote())
	case !v.Status(r.Node).Live:
		return waitOn(AwaitsNode, r.Node, "%s is away")
	case v.diskNote(r.Node) != "":
		return Wait{AwaitsNode, r.Node, v.diskNote(r.Node)}
	case v.Symptom(r.Node) != "":
		return waitOn(AwaitsNode, r.Node, "%s is failing")
	case report.GetDataless():
		return waitOn(AwaitsReplacement, r.Node, "the replica on %s needs room for a new copy: %s", report.Unreadable)
	case report.GetUnreadable() != "":
		return waitOn(AwaitsReplacement, r.Node, "the replica on %s must be replaced: %s", report.Unreadable)
	case report.GetState() == pb.ReplicaReport_JOINING && slices.Contains(s.Leaving, r): // it has lost its vote, or never got one
		return removalOf(r)
	case report.GetState() == pb.ReplicaReport_JOINING:
		return waitOn(AwaitsCopy, r.Node, "copying to %s")
	case report.GetState() == pb.ReplicaReport_RECOVERING:
		return Wait{Reason: AwaitsWitnesses, Node: r.Node}
	case lags(leading, r):
		return waitOn(AwaitsLog, r.Node, "%s is catching up")
	case r.Late && s.State == pb.Shard_SEALED:
		return waitOn(AwaitsLateLoad, r.Node, "%s has yet to load its copy: %s", report.GetNote())
	}
	return Wait{}
}

func removalOf(r *pb.Replica) Wait {
	return waitOn(AwaitsRemoval, r.Node, "removing the replica on %s")
}

// routineStep returns the next step of a shard that has no troubles, unless it is finished.
func (v *View) routineStep(s *pb.Shard) (next Wait, unfinished bool) {
	if s.State == pb.Shard_DAMAGED {
		return Wait{Reason: AwaitsBackupFiles, Words: "its files cannot be read from the backup"}, true
	}
	if s.State == pb.Shard_LOADING {
		if r := v.stillLoading(s); r != nil {
			return waitOn(AwaitsLoad, r.Node, "%s has yet to load it"), true
		}
		return waitOn(AwaitsSeal, s.Member(s.Leader).Node, "%s has yet to read it back, or its replicas differ"), true
	}
	leader, leading := v.Leader(s)
	idle := slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return !r.Abandoned && !v.Runs(s, r) })
	switch {
	case idle >= 0:
		return waitOn(AwaitsStart, s.Replicas[idle].Node, "%s has yet to say that its replica runs"), true
	case leader == nil:
		return waitOn(AwaitsLeader, s.Member(s.Leader).Node, "it has yet to elect %s or another leader"), true
	case len(s.Leaving) > 0:
		return removalOf(s.Leaving[0]), true
	case !s.Settled:
		return waitOn(AwaitsCommit, leader.Node, "%s has yet to commit a change to it"), true
	case !s.Published:
		return Wait{Reason: AwaitsUnit, Words: "its tables open once all their shards are ready"}, true
	case leading.Unpublished:
		return Wait{AwaitsAnnouncement, leader.Node, catalog.UnreportedNote}, true
	}
	return Wait{}, false
}

// stillLoading returns a replica that a loading shard's seal waits for, or nil.
func (v *View) stillLoading(s *pb.Shard) *pb.Replica {
	for _, r := range s.Replicas {
		if v.Left(s, r) > 0 && !v.LoadOrder(s, r).SecondPass() {
			return r
		}
	}
	return nil
}

// heldBack reports whether a shard keeps its tables hidden although its first pass has been loaded.
func (v *View) heldBack(s *pb.Shard, a Availability) bool {
	if s.State == pb.Shard_LOADING {
		return v.stillLoading(s) == nil
	}
	return s.State == pb.Shard_SEALED && !s.Published && (!a.Healthy() || v.CopiesShareZone(s))
}
