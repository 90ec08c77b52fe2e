package restore

import (
	"bytes"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Step returns the commands that follow from changes to these shards or their reports.
func Step(v *health.View, shards []*pb.Shard) (commands []*pb.Command) {
	tried := map[uint64]bool{}   // by unit
	counted := map[uint64]bool{} // by job
	noted := map[rotAt]bool{}
	round := sync.OnceValue(func() *balance.Round { return balance.NewRound(v) })
	for _, s := range shards {
		if note := noteRot(v, s, noted); note != nil {
			commands = append(commands, note)
		}
		commands = append(commands, stepLate(v, s)...)
		var command *pb.Command
		switch damage := soleDamage(v, s); {
		case !s.Published && waitsForPlan(v, s):
			v.TouchOncePlanned(s)
		case len(damage) > 0:
			command = confirm(round(), s, damage)
		case s.State == pb.Shard_LOADING:
			if command = postponeAbsent(v, s); command == nil {
				command = seal(v, s)
			}
			if seal := command.GetSeal(); seal != nil && !counted[s.Job] {
				seal.Traffic, counted[s.Job] = proto.CloneOf(v.Flow(s.Job).Traffic), true
			}
		case !s.Published && !tried[s.UnitID()] && mayOpen(v, s):
			tried[s.UnitID()] = true
			command = publish(v, s)
		}
		if command != nil {
			commands = append(commands, command)
		}
	}
	return commands
}

type rotAt struct {
	job uint64
	url string
}

// noteRot records where the replicas of s have found the backup damaged, unless that is known or is among the noted, to which it adds.
func noteRot(v *health.View, s *pb.Shard, noted map[rotAt]bool) *pb.Command {
	var urls []string
	for _, r := range s.Replicas {
		for _, url := range v.Report(s, r).GetDamagedUrls() {
			if job, at := v.Job(s.Job), (rotAt{s.Job, url}); job != nil && !noted[at] && !slices.Contains(job.Rot.GetUrls(), url) {
				urls, noted[at] = append(urls, url), true
			}
		}
	}
	if len(urls) == 0 || v.Version() < catalog.DamageVersion {
		return nil
	}
	return &pb.Command{Kind: &pb.Command_NoteRot{NoteRot: &pb.NoteRot{Job: s.Job, Urls: urls}}}
}

// waitsForPlan reports whether the next step of an unpublished shard needs more of its job's plan than has been written.
func waitsForPlan(v *health.View, s *pb.Shard) bool {
	job := v.Job(s.Job)
	if job == nil || catalog.Planned(job) {
		return false
	} else if s.State != pb.Shard_LOADING {
		return mayOpen(v, s) && !v.MayPublish(s)
	}
	// Leaving damaged tables out may delete the shard.
	return !catalog.MaySeal(job) || slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return len(v.Report(s, r).GetDamage()) > 0 })
}

// seal seals a shard once every replica of the first pass holds the same files and one has read
// them back. If a replica found damage, it leaves the damaged tables out instead.
func seal(v *health.View, s *pb.Shard) *pb.Command {
	seal := &pb.Seal{Shard: s.Id, Epoch: s.Content.Epoch}
	var digest []byte
	// A node that may be stopped at any moment is not counted on.
	maintained := slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return !r.Late && v.Maintenance(r.Node) > 0 })
	absent := absentReplica(v, s)
	for _, r := range s.Replicas {
		if r == absent && r.Late { // there is no other node to count on
			seal.Replicas = append(seal.Replicas, &pb.Replica{Id: r.Id, Incarnation: v.Node(r.Node).Incarnation, Late: true})
			continue
		}
		report := v.Report(s, r)
		if report == nil || report.Epoch != s.Content.Epoch {
			continue
		}
		if len(report.Damage) > 0 {
			return exclude(s, report.Damage)
		}
		if report.State == pb.ReplicaReport_LOADING && v.LoadOrder(s, r).SecondPass() && !maintained {
			seal.Replicas = append(seal.Replicas, &pb.Replica{Id: r.Id, Incarnation: v.Status(r.Node).Incarnation, Late: true})
		}
		if report.State != pb.ReplicaReport_LOADED || digest != nil && !bytes.Equal(digest, report.Digest) {
			continue
		}
		digest = report.Digest
		seal.Replicas = append(seal.Replicas, &pb.Replica{Id: r.Id, Incarnation: v.Status(r.Node).Incarnation})
		if report.ReadBack != nil {
			seal.ReadBack = report.ReadBack
		}
		seal.RewrittenBytes = max(seal.RewrittenBytes, report.RewrittenBytes)
	}
	if len(seal.Replicas) < len(s.Replicas) || seal.ReadBack == nil {
		return nil
	}
	return &pb.Command{Kind: &pb.Command_Seal{Seal: seal}}
}

func exclude(s *pb.Shard, damage []*pb.Damage) *pb.Command {
	exclude := &pb.Exclude{Shard: s.Id, Epoch: s.Content.Epoch, Reasons: map[uint64]string{}}
	for _, d := range damage {
		exclude.Reasons[d.Table] = d.Reason
	}
	return &pb.Command{Kind: &pb.Command_Exclude{Exclude: exclude}}
}

// publish publishes the tables of s, once every shard of their unit may open.
func publish(v *health.View, s *pb.Shard) *pb.Command {
	if !v.AllSealed(s) {
		return nil
	}
	unit := v.Unit(s)
	if slices.ContainsFunc(unit, func(s *pb.Shard) bool { return !mayOpen(v, s) }) {
		return nil
	}
	publish := &pb.Publish{ReportLater: true}
	for _, s := range unit {
		publish.Shards = append(publish.Shards, catalog.At(s))
	}
	return &pb.Command{Kind: &pb.Command_Publish{Publish: publish}}
}
