package engine

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
)

// The notes on the journals prove that the data folder is no older than the log folder. The reverse is proved by an
// empty file in the data folder, whose name says how much of the log database's write-ahead log had been synced. It is
// renamed, durably, before each sync of the data. Every name that it has had stays true.

const (
	logPositionPrefix = "LOG-AT-"
	logPositionFormat = logPositionPrefix + "%d-%d-%s"
)

type logPosition struct {
	synced atomic.Pointer[journalNote] // nil until this run has synced the log database

	mu   sync.Mutex
	name string // of the file, or empty if there is none
}

// markLogPosition may fail, as on a full disk. The last position then stands, and proves less.
func (d *Disk) markLogPosition() {
	p := &d.logPosition
	p.mu.Lock()
	defer p.mu.Unlock()
	note := p.synced.Load()
	if note == nil {
		return
	}
	name := d.fs.PathJoin(dataDir, fmt.Sprintf(logPositionFormat, note.length, note.sum, strings.TrimSuffix(note.name, walSuffix)))
	if name == p.name {
		return
	}
	var err error
	if p.name == "" {
		err = d.mark(name)
	} else if err = d.fs.Rename(d.path(p.name), d.path(name)); err == nil {
		p.name, err = name, SyncDir(d.fs, d.path(dataDir))
	}
	if err != nil {
		d.log.Debug("cannot record the log's position in the data folder", "error", err)
		return
	}
	p.name = name
}

// checkLogPosition fails if the log folder is older than the data folder. It must come before the
// log database is opened, which replaces its write-ahead log.
func (d *Disk) checkLogPosition() error {
	names, err := d.namesIn(dataDir, logPositionPrefix)
	if err != nil {
		return err
	}
	for i, name := range names {
		var note journalNote
		if _, err := fmt.Sscanf(name, logPositionFormat, &note.length, &note.sum, &note.name); err == nil {
			note.name += walSuffix
			if _, err := d.checkJournal(d.path(logDir), note); err != nil {
				return fmt.Errorf("the log database lacks writes that came before the data's: %w", err)
			}
		}
		names[i] = d.fs.PathJoin(dataDir, name)
	}
	// A crash in a rename can leave both names. The one that this run takes over is soon the latest.
	for i, name := range names {
		if i == 0 {
			d.logPosition.name = name
		} else if err := d.fs.Remove(d.path(name)); err != nil {
			return err
		}
	}
	return nil
}
