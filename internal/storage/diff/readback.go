package diff

import (
	"slices"

	"github.com/longshore-db/longshore/backup"
)

// A Disk reads ranges of a source's pairs past every cache, and fails if any is damaged.
type Disk interface {
	Sum(start, end []byte) (backup.Totals, error)
	// Check reads only the blocks that hold the pairs, which costs less.
	Check(start, end []byte) error
}

// stretchBytes is about how much is read back at a time. The system still has that in its cache when it is compared.
const stretchBytes = 4 << 20

// nextStretch returns how many of some steps to read back together.
func nextStretch(steps []step) int {
	var size uint64
	for i, s := range steps {
		if s.entry != nil && size >= stretchBytes {
			return i
		} else if s.entry != nil {
			size += s.entry.Bytes
		}
	}
	return len(steps)
}

// readBack reads some steps' pairs from the source's disk. A step stays equal only if its sum is the wanted one.
func (r *run) readBack(steps []step) error {
	start, end := steps[0].start, steps[len(steps)-1].end
	if !slices.ContainsFunc(steps, func(s step) bool { return s.equal && s.entry != nil }) { // no download is to be saved
		for i := range steps {
			steps[i].equal = false
		}
		return r.Disk.Check(start, end)
	}
	var wanted backup.Totals
	for _, s := range steps {
		wanted.Add(s.totals)
	}
	read, err := r.Disk.Sum(start, end)
	if err != nil || read == wanted {
		return err
	}
	for i := range steps {
		if s := &steps[i]; s.equal {
			if read, err = r.Disk.Sum(s.start, s.end); err != nil {
				return err
			}
			s.equal = read == s.totals
		}
	}
	return nil
}
