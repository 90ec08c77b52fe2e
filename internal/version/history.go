package version

import "google.golang.org/protobuf/reflect/protoreflect"

// latest is the version that this source tree adds to. docs/contributing.md says when to raise it.
const latest uint32 = 7

// introduced gives the version that added each command, field or enum value of a log entry, such as
// "longshore.internal.ShardCommand.batch". It needs no entries for [Oldest] and earlier versions.
var introduced = map[protoreflect.FullName]uint32{
	"longshore.internal.StepBackup.Taken.frozen":   6,
	"longshore.internal.StepBackup.Taken.revision": 6,
	"longshore.internal.Command.set_frozen":        6,
	"longshore.internal.Command.confirm_freeze":    6,

	"longshore.internal.TableRecord.sliced_as":             6,
	"longshore.internal.Standing.baseline":                 6,
	"longshore.internal.Standing.shards_compared":          6,
	"longshore.internal.Standing.audit":                    6,
	"longshore.internal.Standing.flaw":                     6,
	"longshore.internal.Standing.flaw_ms":                  6,
	"longshore.internal.AddedPoint.shards_compared":        6,
	"longshore.internal.StepBackup.Commit.shards_compared": 6,
	"longshore.internal.StepBackup.Commit.audit":           6,
	"longshore.internal.StepBackup.Commit.flaw":            6,
	"longshore.internal.StepBackup.Commit.left_out":        6,
	"longshore.internal.StepBackup.end_aside":              6,
	"longshore.internal.Standing.aside":                    6,

	"longshore.internal.Command.open_standby":      6,
	"longshore.internal.Command.step_standby":      6,
	"longshore.internal.JobRecord.standby":         6,
	"longshore.internal.TableRecord.standby":       6,
	"longshore.internal.TableRecord.source_id":     6,
	"longshore.internal.TableRecord.loaded_point":  6,
	"longshore.internal.TableRecord.doubt":         6,
	"longshore.internal.ShardBatch.patch":          6,
	"longshore.internal.Command.note_locks":        6,
	"longshore.internal.StepBackup.Taken.previous": 6,

	"longshore.v1.BackupRequest.keep":        6,
	"longshore.internal.Command.note_prune":  6,
	"longshore.internal.Standing.last_prune": 6,

	"longshore.internal.BeginSplit.for_load": 6,
	"longshore.internal.Split.for_load":      6,
	"longshore.internal.Shard.load_edge":     6,
	"longshore.internal.Move.leads":          6,

	"longshore.internal.Command.step_rewind":   6,
	"longshore.internal.JobRecord.rewind":      6,
	"longshore.internal.Fence.switching":       6,
	"longshore.v1.RestoreRequest.max_pause_ms": 6,
	"longshore.v1.RestoreRequest.start":        6,
	"longshore.v1.RestoreRequest.end":          6,

	"longshore.internal.StepBackup.Commit.origin": 7,
	"longshore.internal.BackupRecord.origin":      7,
	"longshore.internal.AddedPoint.origin":        7,
	"longshore.internal.NotePrune.damaged":        7,
	"longshore.internal.JobRecord.rot":            7,
	"longshore.internal.Command.note_damage":      7,
	"longshore.internal.Command.note_rot":         7,
	"longshore.internal.StepBackup.mended":        7,
	"longshore.internal.BackupRecord.damage":      7,
	"longshore.internal.AddedPoint.lacks":         7,

	"longshore.internal.Command.migrate":  6,
	"longshore.internal.Header.migration": 6,
	"longshore.v1.REASON_FROZEN":          6,

	"longshore.v1.REASON_GAVE_UP":                 7,
	"longshore.internal.Command.note_mount_point": 7,
	"longshore.internal.NodeRecord.mount_point":   7,
	"longshore.internal.Refusal.name_taken":       7,

	"longshore.internal.StepStandby.nodes_behind": 7,
	"longshore.internal.Following.nodes_behind":   7,
	"longshore.internal.ReadBack.began_ms":        7,
	"longshore.internal.ReadBack.last_began_ms":   7,

	"longshore.internal.StepRewind.open_groups":   7,
	"longshore.internal.StepRewind.note_progress": 7,
	"longshore.internal.Rewind.progress":          7,

	"longshore.v1.ControlJobRequest.from_copy":   7,
	"longshore.internal.Following.from_copy":     7,
	"longshore.v1.ControlJobRequest.frozen":      7,
	"longshore.internal.Following.awaits_freeze": 7,

	"longshore.internal.ExchangeLate.absent": 7,
}
