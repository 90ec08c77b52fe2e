package replication

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// The test machine keeps one-byte keys in a range, which is its State. Its data is in
// its host's data DB, unsynced, under its own name.

type keyRange struct{ lo, hi byte }

var allKeys = keyRange{0, 255}

func (s keyRange) state() []byte            { return []byte{s.lo, s.hi} }
func (s keyRange) has(key byte) bool        { return s.lo <= key && key < s.hi }
func (s keyRange) overlaps(o keyRange) bool { return s.lo < o.hi && o.lo < s.hi }

func rangeOf(state []byte) keyRange {
	if len(state) == 0 {
		return keyRange{}
	}
	return keyRange{state[0], state[1]}
}

func putCommand(key byte, value string) []byte { return append([]byte{'p', key}, value...) }
func splitCommand(at, child byte) []byte       { return []byte{'s', at, child} }
func absorbCommand(end, right byte) []byte     { return []byte{'a', end, right} }
func restateCommand() []byte                   { return []byte{'r', 0} }
func failCommand(replica uint64) []byte        { return []byte{'f', byte(replica)} }

type testMachine struct {
	name
	p *process
	// Guarded by p.mu.
	keys, reserved keyRange
	handle         *Group
}

func (m *testMachine) span() keyRange {
	m.p.mu.Lock()
	defer m.p.mu.Unlock()
	return m.keys
}

func (m *testMachine) setSpan(s keyRange) {
	m.p.mu.Lock()
	defer m.p.mu.Unlock()
	m.keys, m.reserved = s, keyRange{}
}

func (m *testMachine) get(key byte) string {
	value, closer, err := m.p.data.Get(m.key(key))
	if err != nil {
		return ""
	}
	defer closer.Close()
	return string(value)
}

func (m *testMachine) set(key byte, value string) error {
	return m.p.data.Set(m.key(key), []byte(value), pebble.NoSync)
}

func (m *testMachine) copyFrom(other *testMachine, s keyRange) (err error) {
	for key := s.lo; key < s.hi; key++ {
		if value := other.get(key); value != m.get(key) {
			err = errors.Join(err, m.set(key, value))
		}
	}
	return err
}

// KeysOf implements KeyedMachine.
func (*testMachine) KeysOf(command []byte) ([][]byte, bool) {
	if command[0] != 'p' {
		return nil, command[0] == 'r'
	}
	return [][]byte{command[1:2]}, true
}

// Apply returns whether the command was in the machine's range.
func (m *testMachine) Apply(_ uint64, command []byte) (any, *Effect, error) {
	if hook := m.p.beforeApply.Load(); hook != nil {
		(*hook)(command)
	}
	s, key := m.span(), command[1]
	switch {
	case command[0] == 'p' && s.has(key):
		return true, nil, m.set(key, string(command[2:]))
	case command[0] == 'r':
		return true, &Effect{State: s.state()}, nil
	case command[0] == 's' && s.has(key) && key > s.lo:
		left := keyRange{s.lo, key}
		child := &testMachine{name: name{uint64(command[2]), m.replica}, p: m.p, keys: keyRange{key, s.hi}}
		return true, &Effect{
			State: left.state(),
			Spawn: &Spawn{Group: child.group, State: child.keys.state(), Machine: child},
			Done: func(g *Group) {
				m.p.cluster.recordSplit(m.group, child.group, child.keys)
				m.p.adopt(child, g)
				m.setSpan(left)
			},
		}, child.copyFrom(m, child.keys)
	case command[0] == 'a':
		right, both := &testMachine{name: name{uint64(command[2]), m.replica}, p: m.p}, keyRange{s.lo, key}
		return true, &Effect{State: both.state(), Absorb: right.group, Done: func(*Group) { m.setSpan(both) }},
			m.copyFrom(right, keyRange{s.hi, key})
	case command[0] == 'f' && uint64(key) == m.replica:
		return nil, nil, errors.New("planted failure")
	}
	return false, nil, nil
}

type testImage map[byte]string

func (m *testMachine) Capture() (Image, error) {
	image := testImage{}
	for s := m.span(); s.lo < s.hi; s.lo++ {
		if value := m.get(s.lo); value != "" {
			image[s.lo] = value
		}
	}
	return image, nil
}

func (i testImage) Send(_ context.Context, w io.Writer) error { return gob.NewEncoder(w).Encode(i) }
func (i testImage) Close()                                    {}

func (i testImage) Size(context.Context) (size int64, _ error) {
	for _, value := range i {
		size += int64(len(value))
	}
	return size, nil
}

// StageOffer lets a full disk take only a snapshot that frees 100 bytes.
func (m *testMachine) StageOffer(ctx context.Context, state []byte, body io.Reader, offer Offer) (Staged, error) {
	image, _ := m.Capture()
	if held, _ := image.(testImage).Size(ctx); m.p.full.Load() && offer.Size > held-100 {
		return nil, errors.New("there is no room")
	}
	if m.p.losesSnapshots.Load() {
		return nil, errors.New("the snapshot was lost")
	}
	return m.Stage(ctx, state, body)
}

func (m *testMachine) TakeRoom(bytes int64, _ bool) bool {
	if m.p.full.Load() || m.p.cramped.Load() {
		return false
	}
	m.p.roomTaken.Add(bytes)
	return true
}

func (m *testMachine) ReturnRoom(bytes int64) { m.p.roomTaken.Add(-bytes) }

type testStaged struct {
	m     *testMachine
	keys  keyRange
	image testImage
}

// Stage refuses a range that another replica on the host holds, as a node would.
func (m *testMachine) Stage(_ context.Context, state []byte, body io.Reader) (Staged, error) {
	s := &testStaged{m: m, keys: rangeOf(slices.Clone(state))}
	data, err := io.ReadAll(body)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&s.image)
	}
	if err != nil {
		return nil, err
	}
	m.p.mu.Lock()
	defer m.p.mu.Unlock()
	for _, other := range m.p.machines {
		if other != m && (other.keys.overlaps(s.keys) || other.reserved.overlaps(s.keys)) {
			return nil, errors.New("the range is taken")
		}
	}
	m.reserved = s.keys
	return s, nil
}

func (s *testStaged) Install(uint64) (err error) {
	for key := s.keys.lo; key < s.keys.hi; key++ {
		if s.image[key] != s.m.get(key) {
			err = errors.Join(err, s.m.set(key, s.image[key]))
		}
	}
	if hook := s.m.p.cluster.onInstall.Load(); hook != nil {
		(*hook)(s.m.p)
	}
	s.m.p.cluster.installs.Add(1)
	s.m.setSpan(s.keys)
	return err
}

func (s *testStaged) Discard() { s.m.setSpan(s.m.span()) }
