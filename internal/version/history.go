package version

import "google.golang.org/protobuf/reflect/protoreflect"

// latest is the version that this source tree adds to. docs/contributing.md says when to raise it.
const latest uint32 = 6

// introduced gives the version that added each command, field or enum value of a log entry, such as
// "longshore.internal.ShardCommand.batch". It needs no entries for [Oldest] and earlier versions.
var introduced = map[protoreflect.FullName]uint32{
	"longshore.internal.Command.set_frozen":     6,
	"longshore.internal.Command.confirm_freeze": 6,

	"longshore.internal.Command.open_standby": 6,
	"longshore.internal.Command.step_standby": 6,
	"longshore.internal.JobRecord.standby":    6,
	"longshore.internal.TableRecord.standby":  6,
	"longshore.internal.TableRecord.content":  6,

	"longshore.internal.Command.note_backup_key": 5,

	"longshore.internal.Command.note_kept": 5,
	"longshore.internal.NodeRecord.keeps":  5,

	"longshore.internal.Command.record_history":      5,
	"longshore.internal.BackupRecord.take_over_from": 5,

	"longshore.internal.quorum.Roster.charter":  5,
	"longshore.internal.Command.note_strangers": 5,
	"longshore.internal.keeper.Keeper.run":      5,

	"longshore.internal.BackupRecord.cut_revision": 5,
	"longshore.internal.AddedPoint.cut_revision":   5,
	"longshore.internal.Standing.full":             5,

	"longshore.internal.JobRecord.selection_mark": 5,
	"longshore.v1.Selection.omitted_patterns":     5,

	"longshore.internal.Abandon.take_back":       5,
	"longshore.internal.Freeze.split_size":       5,
	"longshore.internal.Seal.rewritten_bytes":    5,
	"longshore.internal.Content.rewritten_bytes": 5,

	"longshore.internal.JobRecord.warnings":   5,
	"longshore.internal.JobRecord.unreadable": 5,
	"longshore.internal.Command.end_waiver":   5,
	"longshore.internal.Batch.term":           5,
	"longshore.internal.Command.fence_again":  5,
	"longshore.internal.Salvage.node":         5,
	"longshore.internal.Salvage.end":          5,
	"longshore.internal.Salvage.rest":         5,

	"longshore.internal.Replica.since_gen": 6,
}
