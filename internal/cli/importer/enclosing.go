package importer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// An input may be one partition or file of a table. The signs that dataFiles refuses are then in a folder above it.

// A holdsFunc reports whether a folder, given by its absolute path, has an entry whose name ends in suffix.
// One that may not be listed has, if anything else shows that.
type holdsFunc func(ctx context.Context, folder, suffix string) (bool, error)

// checkEnclosing refuses an input that lies anywhere below a table's log, or in the output of an unfinished job.
// name is its absolute path, and root the URL of its bucket, if any. A job's output is its files and its partitions.
func (l *Listing) checkEnclosing(ctx context.Context, root, name string, isFile bool, holds holdsFunc) error {
	type sign struct {
		folder, suffix string
		refusal        func(string) error
	}
	for inOutput := isFile || isPartition(name); name != "/"; name = path.Dir(name) {
		signs := []sign{{"_delta_log", "", tableLogError}, {".hoodie", "", tableLogError}, {"_spark_metadata", "", tableLogError}}
		if path.Base(name) == "data" { // Iceberg
			signs = append(signs, sign{"metadata", ".metadata.json", tableLogError})
		}
		if inOutput {
			signs = append(signs, sign{"_temporary", "", unfinishedError})
		}
		for _, s := range signs {
			folder := path.Join(path.Dir(name), s.folder)
			if l.outside[root+folder] {
				continue
			}
			if found, err := holds(ctx, folder, s.suffix); err != nil {
				return err
			} else if found {
				return s.refusal(root + folder)
			}
			l.outside[root+folder] = true
		}
		inOutput = inOutput && isPartition(path.Dir(name))
	}
	return nil
}

func isPartition(folder string) bool { return strings.Contains(path.Base(folder), "=") }

func localHolds(_ context.Context, folder, suffix string) (bool, error) {
	entries, err := os.ReadDir(folder)
	if errors.Is(err, fs.ErrPermission) && suffix == "" { // the folder is there, and only a table or a job has one of its name
		_, err = os.Stat(folder)
		return err == nil, nil
	}
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return strings.HasSuffix(e.Name(), suffix) }), nil
}

func bucketHolds(store objstore.RetryingStore) holdsFunc {
	return func(ctx context.Context, folder, suffix string) (found bool, _ error) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		err := store.ListForeign(ctx, folder[1:], func(e objstore.Entry) {
			if strings.HasSuffix(e.Name, suffix) {
				found = true
				stop()
			}
		})
		if found {
			return true, nil
		}
		if !errors.Is(err, objstore.ErrDenied) {
			return false, err
		}
		for _, name := range usualNames[path.Base(folder)] {
			switch _, err := store.Stat(ctx, path.Join(folder[1:], name)); {
			case err == nil:
				return true, nil
			case !objstore.Lasting(err):
				return false, err
			}
		}
		return false, nil
	}
}

// usualNames gives, for the folders of tables' logs, objects that can be read without a listing. Delta's first entry goes only after a checkpoint.
var usualNames = map[string][]string{
	"_delta_log": {"00000000000000000000.json", "_last_checkpoint"}, ".hoodie": {"hoodie.properties"},
	"_spark_metadata": {"0"}, "metadata": {"version-hint.text"},
}
