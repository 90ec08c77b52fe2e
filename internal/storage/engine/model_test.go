package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const modelTables, modelKeys = 12, 40

var modelSection = keys.Span{Start: keys.Encode(3, userKey(20)), End: keys.Encode(8, userKey(20))}

// model runs random operations on an engine and on a map, and cuts the power now and then.
type model struct {
	*testing.T
	random *rand.Rand
	disk   *vfs.MemFS
	cut    *powerCut
	engine *Engine
	leases []*Lease
	data   contents
	// unsynced holds, for keys written since the last sync, the earlier values that a power cut
	// may bring back. An empty one means no value.
	unsynced map[string][]string
	views    map[*View]contents
}

func TestAgainstModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{T: t, random: rand.New(rand.NewPCG(seed, 1)), disk: vfs.NewCrashableMem(), data: contents{}}
			m.start(nil)
			steps := []func(){
				m.claim, m.claim, m.attach, m.attach, m.write, m.write, m.write, m.sync, m.drop, m.release,
				m.split, m.join, m.view, m.install, m.verify, m.reorganize, m.losePower, m.losePowerInAttach,
			}
			for range 200 {
				if len(m.leases) == 0 {
					m.claim()
				}
				steps[m.random.IntN(len(steps))]()
			}
			m.verify()
		})
	}
}

func (m *model) start(spans []keys.Span) {
	m.cut = &powerCut{disk: m.disk}
	m.engine = open(m, testConfig(errorfs.Wrap(memdisk.Live(m.disk), errorfs.InjectorFunc(m.cut.count))))
	m.leases, m.views, m.unsynced = nil, map[*View]contents{}, map[string][]string{}
	for _, span := range spans {
		m.leases = append(m.leases, must(m.engine.Claim(span)))
	}
	check(m, m.engine.Sweep())
}

func (m *model) pick() *Lease { return m.leases[m.random.IntN(len(m.leases))] }

func (m *model) key() []byte {
	return keys.Encode(1+m.random.Uint64N(modelTables), userKey(m.random.IntN(modelKeys)))
}

func (m *model) value() string { return fmt.Sprintf("%0*d", m.random.IntN(300), m.random.Uint64()) }

func (m *model) span() keys.Span {
	table := 1 + m.random.Uint64N(modelTables)
	span := keys.TablesSpan(table, 1+m.random.Uint64N(4))
	if m.random.IntN(3) == 0 {
		span.Start = keys.Encode(table, userKey(m.random.IntN(modelKeys)))
	}
	return span
}

func (m *model) overlaps(span keys.Span, except *Lease) bool {
	return slices.ContainsFunc(m.leases, func(l *Lease) bool { return l != except && l.Span().Overlaps(span) })
}

// replaced records a durable change of all of span.
func (m *model) replaced(span keys.Span, with contents) {
	m.data.replace(span, with)
	maps.DeleteFunc(m.unsynced, func(key string, _ []string) bool { return span.Contains([]byte(key)) })
}

func (m *model) forget(lease *Lease) {
	m.leases = slices.DeleteFunc(m.leases, func(l *Lease) bool { return l == lease })
	if err := lease.Clear(); !errors.Is(err, ErrReleased) {
		m.Fatalf("clearing a lease that has gone: %v", err)
	}
}

func (m *model) claim() {
	span := m.span()
	lease, err := m.engine.Claim(span)
	if m.overlaps(span, nil) != errors.Is(err, ErrOverlap) {
		m.Fatalf("claim %x: %v", span, err)
	}
	if err == nil {
		expect(m, lease, contents{})
		m.leases = append(m.leases, lease)
	}
}

// attachRandom attaches the part of a new pack that lies in lease, and returns it.
func (m *model) attachRandom(lease *Lease) contents {
	data := contents{}
	for range m.random.IntN(400) {
		data[string(m.key())] = m.value()
	}
	data = data.within(lease.Span())
	pack, files := newPack(m.engine, data, 1+m.random.IntN(20))
	if len(files) > 0 && m.random.IntN(3) == 0 {
		table := files[0].Table
		files = slices.DeleteFunc(files, func(f File) bool { return f.Table == table })
		data.replace(keys.TableSpan(table), nil)
	}
	for range 1 + m.random.IntN(2) {
		attach := []func(*Pack, []File) error{lease.Attach, lease.Attach, lease.AttachCopy}[m.random.IntN(3)]
		check(m, attach(pack, files))
	}
	check(m, pack.Close())
	return data
}

func (m *model) attach() {
	lease := m.pick()
	m.replaced(lease.Span(), m.attachRandom(lease))
}

func (m *model) write() {
	lease := m.pick()
	for range 40 {
		key, value := m.key(), ""
		var err error
		if m.random.IntN(3) == 0 {
			err = lease.Delete(key)
		} else {
			value = m.value()
			err = lease.Put(key, []byte(value))
		}
		if !lease.Span().Contains(key) {
			if !errors.Is(err, ErrOutside) {
				m.Fatalf("a write outside the lease: %v", err)
			}
			continue
		}
		check(m, err)
		m.unsynced[string(key)] = append(m.unsynced[string(key)], m.data[string(key)])
		if m.data[string(key)] = value; value == "" {
			delete(m.data, string(key))
		}
	}
}

func (m *model) sync() {
	check(m, m.engine.SyncData())
	clear(m.unsynced)
}

func (m *model) drop() {
	lease, table := m.pick(), 1+m.random.Uint64N(modelTables)
	check(m, lease.DropTable(table))
	m.replaced(lease.Span().Intersect(keys.TableSpan(table)), nil)
}

func (m *model) release() {
	lease := m.pick()
	check(m, lease.Release())
	m.replaced(lease.Span(), nil)
	m.forget(lease)
}

func (m *model) split() {
	lease, key := m.pick(), m.key()
	possible := lease.Span().Contains(key) && !bytes.Equal(key, lease.Span().Start)
	right, err := lease.Split(key)
	if possible != (err == nil) {
		m.Fatalf("split %x at %x: %v", lease.Span(), key, err)
	}
	if possible {
		m.leases = append(m.leases, right)
	}
}

func (m *model) join() {
	left, right := m.pick(), m.pick()
	possible := bytes.Equal(left.Span().End, right.Span().Start)
	if err := left.Join(right); possible != (err == nil) {
		m.Fatalf("join %x and %x: %v", left.Span(), right.Span(), err)
	}
	if possible {
		m.forget(right)
	}
}

func (m *model) view() {
	lease := m.pick()
	m.views[must(lease.View())] = m.data.within(lease.Span())
}

// install streams an old view, whose span may no longer be any lease's, into a lease.
func (m *model) install() {
	views := slices.SortedFunc(maps.Keys(m.views), func(a, b *View) int { return bytes.Compare(a.span.Start, b.span.Start) })
	for _, view := range views {
		var stream bytes.Buffer
		check(m, view.Stream(m.Context(), &stream))
		staged := must(m.engine.Stage(m.Context(), &stream, space.Loads))
		lease := m.pick()
		old := lease.Span()
		possible := old.Overlaps(view.Span()) && !m.overlaps(view.Span(), lease)
		if err := lease.Install(staged); possible != (err == nil) {
			m.Fatalf("install %x in %x: %v", view.Span(), old, err)
		}
		staged.Discard()
		if possible {
			m.replaced(hull(old, view.Span()), m.views[view])
			view.Close()
			delete(m.views, view)
		}
	}
}

func (m *model) reorganize() {
	switch span := m.span(); m.random.IntN(3) {
	case 0:
		check(m, m.engine.data.Compact(m.Context(), span.Start, span.End, false))
	case 1:
		check(m, m.pick().rewrite(span))
	default:
		check(m, m.engine.flush())
	}
	check(m, m.engine.tidy(true))
}

func (m *model) verify() {
	for _, lease := range m.leases {
		want := m.data.within(lease.Span())
		expect(m, lease, want)
		sums := map[uint64]backup.Totals{}
		for key, value := range want {
			table, userKey := keys.Decode([]byte(key))
			sum := sums[table]
			sum.AddPair(userKey, []byte(value))
			sums[table] = sum
		}
		got := map[uint64]backup.Totals{}
		for _, table := range must(lease.Totals(m.Context())) {
			got[table.Table] = table.Totals
		}
		if !maps.Equal(got, sums) {
			m.Fatalf("totals are %v, want %v", got, sums)
		}
		readBackAgrees(m, lease, everything, modelSection)
		for range 50 {
			if key := m.key(); lease.Span().Contains(key) {
				value, found, err := lease.Get(key)
				check(m, err)
				if string(value) != want[string(key)] || found != (len(value) > 0) {
					m.Fatalf("get %x gave %q, %v; want %q", key, value, found, want[string(key)])
				}
			}
		}
	}
	for view, want := range m.views {
		if !maps.Equal(viewContents(m, view), want) {
			m.Fatalf("the view of %x changed", view.Span())
		}
	}
}

func (m *model) losePower() {
	m.restart(memdisk.Clone(m.disk, vfs.CrashCloneCfg{}), nil, nil)
}

func (m *model) losePowerInAttach() {
	lease := m.pick()
	m.cut.after.Store(1 + m.random.Int64N(40))
	attached := m.attachRandom(lease)
	if disk := m.cut.remains.Load(); disk != nil {
		m.restart(disk, lease, attached)
	} else {
		m.cut.after.Store(0)
		m.replaced(lease.Span(), attached)
	}
}

// restart reopens what is left of the disk, where interrupted may or may not hold attached. Some
// owners do not come back.
func (m *model) restart(disk *vfs.MemFS, interrupted *Lease, attached contents) {
	var spans []keys.Span
	for _, lease := range m.leases {
		if m.random.IntN(8) > 0 {
			spans = append(spans, lease.Span())
		}
	}
	id, before, unsynced := m.engine.DiskID(), m.data, m.unsynced
	check(m, m.engine.Close())
	m.disk, m.data = disk, contents{}
	m.start(spans)
	if m.engine.DiskID() != id {
		m.Fatal("a power cut changed the disk's identity")
	}
	for _, lease := range m.leases {
		got := must(scanAll(lease))
		maps.Copy(m.data, got)
		if interrupted != nil && interrupted.Span().Overlaps(lease.Span()) && maps.Equal(got, attached) {
			continue
		}
		for _, side := range []contents{got, before.within(lease.Span())} {
			for key := range side {
				if got[key] != before[key] && !slices.Contains(unsynced[key], got[key]) {
					m.Fatalf("after a power cut %x is %q, want %q", key, got[key], before[key])
				}
			}
		}
	}
}
