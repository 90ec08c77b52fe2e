package engine

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/longshore-db/longshore/internal/version"
)

// Before a release stores anything that earlier ones would misread, it makes an empty file in the data
// directory that names its format. The first format has none. Formats are numbered as cluster versions are.
const (
	formatPrefix = "FORMAT-"
	// openedFormat is the format that merely opening a disk gives it. Later ones wait for MarkFormat.
	openedFormat = 3
)

// Format returns the highest format that the disk is marked with.
func (d *Disk) Format() uint32 { return d.format.Load() }

// MarkFormat durably marks the disk, which keeps releases that lack the format from opening it.
func (d *Disk) MarkFormat(format uint32) error {
	d.formatting.Lock()
	defer d.formatting.Unlock()
	if format <= d.Format() {
		return nil
	}
	if err := d.mark(fmt.Sprint(formatPrefix, format)); err != nil {
		return err
	}
	d.format.Store(format)
	return nil
}

// ErrLaterFormat refuses a disk that a later release has used. Nothing on it has been changed.
var ErrLaterFormat = errors.New("a later release of Longshore wrote this data; run that release or a newer one")

// checkFormat comes before anything is opened, since what cannot be read would pass for damage.
func (d *Disk) checkFormat() error {
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if number, found := strings.CutPrefix(name, formatPrefix); found {
			format, err := strconv.ParseUint(number, 10, 32)
			if err != nil || uint32(format) > version.Newest {
				return fmt.Errorf("%w (it holds %s)", ErrLaterFormat, name)
			}
			d.format.Store(max(d.Format(), uint32(format)))
		}
	}
	for _, database := range []string{logDir, dataDir} {
		// Pebble's own errors do not tell an unknown format from a garbled marker, which is damage.
		marker, err := atomicfs.ReadMarker(d.fs, d.path(database), "format-version")
		if err != nil && !isDamage(err) {
			return err
		}
		if format, err := strconv.ParseUint(marker, 10, 64); err == nil && format > uint64(diskFormat) {
			return fmt.Errorf("%w (its %s database has format %d, and this release reads up to %d)", ErrLaterFormat, database, format, diskFormat)
		}
	}
	return nil
}
