package coordinator

import (
	"errors"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/engine"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/quorum"
)

// rebuiltFile, in a data folder, says that the catalog has yet to leap.
const rebuiltFile = "REBUILT"

// RebuildRisks says what Rebuild may lose.
var RebuildRisks = []string{
	"Catalog changes that this coordinator had not received are lost. If it was running when the others failed, that is the last moment's at most.",
	"A table that such a change created or reported disappears or is restored again, without the writes made to it since.",
	"A table that such a change split, merged, moved, renamed or dropped may be unavailable until it is dropped and restored again.",
}

// Rebuild makes the stopped coordinator in the folder data the catalog's only source.
func Rebuild(files vfs.FS, data string, log *slog.Logger) error {
	if err := quorum.Rebuild(files, data, log); err != nil {
		return err
	}
	marker, err := files.Create(files.PathJoin(data, rebuiltFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(marker.Sync(), marker.Close()); err != nil {
		return err
	}
	return engine.SyncDir(files, data)
}

// leapIfRebuilt finishes a rebuild, before any node is given orders. Leaping twice does no harm.
func (l *leader) leapIfRebuilt() error {
	marker := l.FS.PathJoin(l.Data, rebuiltFile)
	if _, err := l.FS.Stat(marker); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := l.propose(&pb.Command{Kind: &pb.Command_Leap{Leap: true}}); err != nil {
		return err
	}
	return l.FS.Remove(marker)
}
