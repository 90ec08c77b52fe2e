package engine

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Before a release stores anything that earlier ones would misread, it makes an empty file in the data
// directory that names its format. The first format has none.
const (
	formatPrefix = "FORMAT-"
	formatFile   = formatPrefix + "3"
)

// knownFormats are the marks of the formats that this release reads.
var knownFormats = []string{formatPrefix + "2", formatFile}

// ErrLaterFormat refuses a disk that a later release has used. Nothing on it has been changed.
var ErrLaterFormat = errors.New("a later release of Longshore wrote this data; run that release or a newer one")

// checkFormat comes before anything is opened, since what cannot be read would pass for damage.
func (d *Disk) checkFormat() error {
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, formatPrefix) && !slices.Contains(knownFormats, name) {
			return fmt.Errorf("%w (it holds %s)", ErrLaterFormat, name)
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
