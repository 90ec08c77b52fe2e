package replication

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A simStore is one simulated database. A crash keeps its synced batches and any prefix of the rest.
type simStore struct {
	batches [][]simWrite // only appended to, so a prefix is an image
	synced  int
	values  map[string][]byte
	// onWrite is called before and after each batch becomes part of the store, and may cut the power.
	onWrite func()
}

// A simWrite with a nil value is a deletion.
type simWrite struct {
	key   string
	value []byte
}

// A simImage is what a node's two databases would hold after a crash.
type simImage struct{ logs, data [][]simWrite }

func openStore(batches [][]simWrite, onWrite func()) *simStore {
	s := &simStore{batches: batches, synced: len(batches), values: map[string][]byte{}, onWrite: onWrite}
	for _, batch := range batches {
		s.apply(batch)
	}
	return s
}

func (s *simStore) apply(batch []simWrite) {
	for _, w := range batch {
		if s.values[w.key] = w.value; w.value == nil {
			delete(s.values, w.key)
		}
	}
}

func (s *simStore) write(sync bool, batch ...simWrite) {
	s.batches = append(s.batches, batch)
	s.apply(batch)
	s.onWrite()
	if sync {
		s.synced = len(s.batches)
		s.onWrite()
	}
}

func (s *simStore) afterCrash(w *world) [][]simWrite {
	kept := s.synced
	if w.chance(0.5) {
		kept += w.random.IntN(len(s.batches) - s.synced + 1)
	}
	return s.batches[:kept:kept]
}

func (s *simStore) newBatch() *pebble.Batch { return new(pebble.Batch) }

func (s *simStore) commit(b *pebble.Batch, options *pebble.WriteOptions) error {
	var batch []simWrite
	for reader := b.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			s.write(options.Sync, batch...)
			return err
		}
		if kind == pebble.InternalKeyKindDelete {
			batch = append(batch, simWrite{key: string(key)})
		} else {
			batch = append(batch, simWrite{string(key), append([]byte{}, value...)})
		}
	}
}

func (s *simStore) read(key []byte, use func([]byte)) error {
	value, ok := s.values[string(key)]
	if !ok {
		return pebble.ErrNotFound
	}
	use(value)
	return nil
}

func (s *simStore) scan(lower, upper []byte, visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(s.values)) {
		if key >= string(lower) && key < string(upper) {
			if err := visit([]byte(key), s.values[key]); err != nil {
				return err
			}
		}
	}
	return nil
}
