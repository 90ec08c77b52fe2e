package raftgroup

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/version"
)

// A command's first byte says whom it is for.
const (
	stateCommand  byte = 's'
	rosterCommand byte = 'r'
)

const (
	// A checkpoint is written once the log since the last one outweighs minLogWeight, that checkpoint
	// and twice the State. A log that only adds to the State is as quick to read as a checkpoint of
	// it, so it gets none. A command also weighs what it rewrites, since a restart must do that again.
	// However low the State's estimate, checkpoints cost at most twice that weight.
	minLogWeight = 1 << 20
	// rewriteWeight is how many times as long it takes to rewrite a part of the State as to read it from a checkpoint.
	rewriteWeight = 4
	// entryWeight is roughly what the log spends on an entry besides its command.
	entryWeight = 64
)

// machine presents the State and the roster to package replication as a Checkpointer.
type machine struct {
	log            *slog.Logger
	store          *store
	state          State
	group, replica uint64

	applying  sync.Mutex    // held to change the State or begin a checkpoint; guards the next two
	applied   atomic.Uint64 // the index of the last command begun in this run; it may be read without the lock
	logWeight int64         // since the last checkpoint began

	mu      sync.Mutex // held to replace saved
	saved   atomic.Pointer[quorumpb.Checkpoint]
	writing atomic.Bool
	writer  sync.WaitGroup
	ctx     context.Context
	cancel  context.CancelFunc
}

func (q *Quorum) newMachine(group, replica uint64) *machine {
	m := &machine{log: q.log, store: q.store, state: q.state, group: group, replica: replica}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// restore loads the replica's checkpoint, if it has one.
func (m *machine) restore() error {
	saved, err := m.store.checkpoint(m.group, m.replica)
	if err != nil {
		return err
	}
	if err := m.store.removeFilesBut(saved.File); err != nil || saved.Index == 0 {
		return err
	}
	if _, err := m.store.checkFile(saved.File); err != nil {
		return err
	}
	if err := m.load(saved.File); err != nil {
		return err
	}
	m.saved.Store(saved) // only now, as scrub would replace it with the State in memory
	return nil
}

func (m *machine) load(file string) error {
	roster, err := m.store.readFile(file, m.state.Load)
	if err != nil {
		return fmt.Errorf("load checkpoint %s: %w", file, err)
	}
	return m.store.learn(roster, nil)
}

// close abandons a checkpoint in progress. The replica must have stopped.
func (m *machine) close() {
	m.applying.Lock()
	m.cancel()
	m.applying.Unlock()
	m.writer.Wait()
}

func (m *machine) Durable() uint64 { return m.saved.Load().GetIndex() }

func (m *machine) Apply(index uint64, command []byte) (result any, _ *replication.Effect, err error) {
	m.applying.Lock()
	defer m.applying.Unlock()
	m.applied.Store(index)
	switch kind, body := command[0], command[1:]; kind {
	case stateCommand:
		before := m.state.Rewritten()
		result, err = m.state.Apply(index, body)
		m.logWeight += rewriteWeight * max(0, m.state.Rewritten()-before) // a command may load a new state, which counts from 0
	case rosterCommand:
		roster := &quorumpb.Roster{}
		if err = version.Decode(body, roster); err == nil {
			err = m.store.learn(roster, nil)
		}
	default:
		err = fmt.Errorf("entry %d is of the unknown kind %q: %w", index, kind, version.ErrTooOld)
	}
	if err != nil {
		return nil, nil, err
	}
	m.store.written.Add(int64(len(command)))
	m.logWeight += int64(len(command)) + entryWeight
	// In this order, so that the size is not that of a checkpoint which has just been replaced.
	if !m.writing.Load() && m.logWeight > max(minLogWeight, m.saved.Load().GetSize(), 2*m.state.Size()) {
		m.startCheckpoint(index)
	}
	return result, nil, nil
}

func (m *machine) capture() image { return image{m.store.Roster(), m.state.Capture()} }

func (m *machine) Capture() (replication.Image, error) { return m.capture(), nil }

func (m *machine) startCheckpoint(index uint64) {
	captured := m.capture()
	m.logWeight = 0
	m.writing.Store(true)
	m.writer.Go(func() {
		defer m.writing.Store(false)
		var size int64
		file, err := m.store.createFile(m.ctx, func(w io.Writer) (err error) {
			size, err = captured.encode(m.ctx, w)
			return err
		})
		if err == nil {
			err = m.save(file, index, size)
		}
		if err != nil && m.ctx.Err() == nil {
			m.log.Warn("a checkpoint failed, so the log is kept until the next one", "error", err)
		}
	})
}

// save makes file the replica's checkpoint, unless a snapshot has overtaken it.
func (m *machine) save(file string, index uint64, size int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.saved.Load()
	if old != nil && old.Index > index {
		m.store.removeFile(file)
		return nil
	}
	saved := &quorumpb.Checkpoint{Group: m.group, Replica: m.replica, Index: index, File: file, Size: size}
	if err := m.store.put(checkpointKey, saved); err != nil {
		return err
	}
	m.saved.Store(saved)
	m.store.removeFile(old.GetFile())
	return nil
}

func (m *machine) Stage(ctx context.Context, _ []byte, body io.Reader) (replication.Staged, error) {
	file, err := m.store.createFile(ctx, func(w io.Writer) error {
		_, err := io.Copy(w, body)
		return err
	})
	if err != nil {
		return nil, err
	}
	snapshot := &staged{machine: m, file: file}
	if snapshot.size, err = m.store.checkFile(file); err != nil {
		snapshot.Discard()
		return nil, err
	}
	return snapshot, nil
}

// staged is a snapshot that has become a checkpoint file.
type staged struct {
	machine *machine
	file    string
	size    int64
}

func (s *staged) Install(index uint64) error {
	s.machine.applying.Lock()
	defer s.machine.applying.Unlock()
	s.machine.logWeight = 0
	if err := s.machine.load(s.file); err != nil {
		s.Discard()
		return err
	}
	return s.machine.save(s.file, index, s.size)
}

func (s *staged) Discard() { s.machine.store.removeFile(s.file) }
