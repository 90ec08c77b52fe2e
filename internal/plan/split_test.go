package plan

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawModel(t *rapid.T) *model {
	m := new(model)
	scale := rapid.SampledFrom([]int64{1 << 10, 200 << 10, 3 * mib, 100 * mib})
	for range rapid.IntRange(1, 12).Draw(t, "tables") {
		m.add(rapid.IntRange(0, 3).Draw(t, "first") == 3, rapid.SampledFrom([]float64{2, 0.1, 30}).Draw(t, "ratio"),
			rapid.SliceOfN(rapid.Int64Range(1, scale.Draw(t, "scale")), 0, 60).Draw(t, "files")...)
	}
	return m
}

func drawOptions(t *rapid.T) Options {
	return Options{
		ShardSize:  rapid.SampledFrom([]int64{0, 1, 100 << 10, 2 * mib, 20 * mib, 1 << 62}).Draw(t, "size"),
		Nodes:      rapid.IntRange(0, 40).Draw(t, "nodes"),
		AllowSmall: rapid.IntRange(0, 5).Draw(t, "allowSmall") == 5,
	}
}

func TestShardsTileTheTables(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, o := drawModel(t), drawOptions(t)
		split := m.split(o)
		if !reflect.DeepEqual(split, m.split(o)) {
			t.Fatal("the same input gave two splits")
		}
		for i, table := range slices.Sorted(slices.Values(split.Order)) {
			if i != table {
				t.Fatalf("order %v is no permutation", split.Order)
			}
		}
		if n := len(m.tables); len(split.Order) != n || split.Sections[0]+split.Sections[1]+split.Sections[2] != n {
			t.Fatalf("%d tables in order %v and sections %v", n, split.Order, split.Sections)
		}
		for position, table := range split.Order {
			if (m.tables[table].Rank > 0) != (position < split.Sections[0]) {
				t.Fatalf("position %d is on the wrong side of the first section", position)
			}
		}
		checkTiling(t, m, split)
	})
}

// checkTiling walks the shards and the backup side by side.
func checkTiling(t *rapid.T, m *model, split Split) {
	position, done := 0, int64(0) // the next table, and how many of its files earlier pieces hold
	var edge []byte
	for _, shard := range split.Shards {
		want := Shard{FirstTable: position, Tables: shard.Tables, Piece: shard.Piece}
		for _, i := range split.Order[position:][:shard.Tables] {
			table := m.tables[i]
			files := m.files[table.FirstFile:][:table.Files]
			if shard.Piece {
				files = files[done:][:shard.Files]
				want.Tables, want.FirstFile, want.StartKey = 1, table.FirstFile+done, edge
				if done += shard.Files; done < table.Files {
					want.EndKey = shard.EndKey
				}
				if shard.Files == table.Files || bytes.Compare(files[0].FirstKey, edge) < 0 ||
					done < table.Files && bytes.Compare(files[len(files)-1].LastKey, shard.EndKey) >= 0 {
					t.Fatalf("piece %+v does not enclose a part of its table", shard)
				}
			} else if done > 0 {
				t.Fatalf("shard %+v follows an unfinished table", shard)
			}
			for _, f := range files {
				want.Files, want.Stored, want.Logical = want.Files+1, want.Stored+f.Stored, want.Logical+f.Logical
			}
			want.Rank = max(want.Rank, table.Rank)
		}
		if shard.Tables == 0 || !reflect.DeepEqual(shard, want) {
			t.Fatalf("shard %+v, want %+v", shard, want)
		}
		if edge = shard.EndKey; edge == nil {
			position, done = position+shard.Tables, 0
		}
	}
	if position != len(m.tables) {
		t.Fatalf("the shards end at table %d of %d", position, len(m.tables))
	}
}

func TestOnlyAnUnavoidableShardIsSmall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, o := drawModel(t), drawOptions(t)
		o.AllowSmall = false
		split := m.split(o)
		for i, shard := range split.Shards {
			if i > 0 && (shard.Small() || split.Shards[i-1].Small()) && !shard.Piece && !split.Shards[i-1].Piece {
				t.Fatalf("shards %+v and %+v could be one, and one is small", split.Shards[i-1], shard)
			}
			// A small shard has already taken in every table that it could.
			if shard.Small() && (shard.Piece || split.SmallShards() > 1 || shard.Tables < split.Sections[1]) {
				t.Fatalf("small shard %+v among %d, with sections %v", shard, split.SmallShards(), split.Sections)
			}
		}
	})
}

func TestATableMadeWholeAgainTakesInASmallShard(t *testing.T) {
	for nodes := range 10 {
		m := new(model)
		m.add(false, 2, mib, mib)
		m.add(false, 2)
		if split := m.split(Options{Nodes: nodes}); len(split.Shards) == 2 && split.SmallShards() > 0 {
			t.Errorf("%d nodes: %+v", nodes, split.Shards)
		}
	}
}

func TestExplicitSizeBoundsShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := new(model)
		for range rapid.IntRange(1, 30).Draw(t, "tables") {
			m.add(false, 2, rapid.SliceOfN(rapid.Int64Range(mib, 8*mib), 1, 30).Draw(t, "files")...)
		}
		o := Options{ShardSize: rapid.Int64Range(8*mib, 64*mib).Draw(t, "size"), Nodes: rapid.IntRange(3, 50).Draw(t, "nodes")}
		for _, shard := range m.split(o).Shards {
			if shard.Stored > o.ShardSize {
				t.Fatalf("shard %+v is over %d", shard, o.ShardSize)
			}
		}
	})
}

func TestShardCountIsEvenWheneverTheDataAllows(t *testing.T) {
	for _, nodes := range []int{3, 4, 5, 12, 30} {
		for size := nodes; size <= 12*nodes; size++ {
			m := new(model)
			m.add(false, 2, slices.Repeat([]int64{mib / 4}, 4*size)...)
			n := len(m.split(Options{Nodes: nodes}).Shards)
			if !EvenCount(n, nodes) || 2*n < size {
				t.Errorf("%d MiB on %d nodes gives %d shards", size, nodes, n)
			}
		}
	}
}

func TestSplitShapes(t *testing.T) {
	table := func(n int, size int64) []int64 { return slices.Repeat([]int64{size}, n) }
	tiny := table(1, 900)
	for _, c := range []struct {
		name          string
		tables        [][]int64
		first         int // tables from the start that are wanted first
		shards, small int
	}{
		{name: "only empty tables", tables: make([][]int64, 10_000), shards: 1, small: 1},
		{name: "three tiny tables", tables: [][]int64{tiny, tiny, tiny}, shards: 1, small: 1},
		{name: "a tiny last file", tables: [][]int64{append(table(3, 2*mib), 10)}, shards: 3},
		{name: "tiny tables keep a modest one whole", tables: [][]int64{tiny, nil, table(8, mib), table(64, mib)}, shards: 33},
		{name: "a tiny first table", tables: [][]int64{tiny, table(1, 2*mib), table(2, 2*mib)}, first: 1, shards: 3},
		{name: "tiny tables beside a huge one", tables: [][]int64{tiny, tiny, table(40, 256*mib)}, shards: 41, small: 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := new(model)
			for i, sizes := range c.tables {
				m.add(i < c.first, 2, sizes...)
			}
			split := m.split(Options{Nodes: 3})
			if len(split.Shards) != c.shards || split.SmallShards() != c.small {
				t.Errorf("%d shards, %d small; want %d and %d", len(split.Shards), split.SmallShards(), c.shards, c.small)
			}
		})
	}
}

func TestFilesAndTablesWeigh(t *testing.T) {
	m := new(model)
	for range 60_000 {
		m.add(false, 2, 2000)
	}
	m.add(false, 2, slices.Repeat([]int64{2000}, 50_000)...)
	for _, shard := range m.split(Options{}).Shards {
		if shard.Files > filesPerShard || shard.Tables > tablesPerShard {
			t.Fatalf("shard %+v is crowded", shard)
		}
	}
}

func TestWholeTablesComeByRisingSize(t *testing.T) {
	m := heavyTailed(1, 2000, 12_000, 2e9)
	split := m.split(Options{Nodes: 30})
	bySize := func(a, b int) int { return int(m.tables[a].Stored - m.tables[b].Stored) }
	if !slices.IsSortedFunc(split.Order[:split.Sections[1]], bySize) {
		t.Error("the whole tables are not in order of size")
	}
	if replicas := Copies * len(split.Shards); replicas < 32*30 || replicas > 64*30 {
		t.Errorf("%d replicas for 30 nodes", replicas)
	}
}

func TestSeparatorLiesBetweenItsKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 255}), 1, 5)
		keys := rapid.SliceOfNDistinct(key, 2, 2, func(k []byte) string { return string(k) }).Draw(t, "keys")
		slices.SortFunc(keys, bytes.Compare)
		s := separator(keys[0], keys[1])
		if bytes.Compare(keys[0], s) >= 0 || bytes.Compare(s, keys[1]) > 0 || bytes.Compare(keys[0], s[:len(s)-1]) < 0 {
			t.Fatalf("separator %v", s)
		}
	})
}

func TestNoShardBeginsInsideAKeyGroup(t *testing.T) {
	m := new(model)
	m.add(false, 2, slices.Repeat([]int64{4 * mib}, 70)...)
	for i := range m.files {
		key := []byte{'{', '{', byte(i / 7), '}', '}', byte(i)}
		m.files[i].FirstKey, m.files[i].LastKey = key, append(slices.Clip(key), 'z')
	}
	shards := m.split(Options{ShardSize: 8 * mib}).Shards
	if len(shards) != 10 || slices.ContainsFunc(shards, func(s Shard) bool { return s.Files != 7 || len(s.StartKey) > len("{{g}}") }) {
		t.Errorf("got %+v", shards)
	}
}

func TestAShardOfTinyFilesIsNotSmallOnceRewritten(t *testing.T) {
	const size, overhead = 2000, 760
	m := new(model)
	for range 20_000 {
		m.add(false, 2, size)
	}
	for _, shard := range m.split(Options{Nodes: 1000}).Shards {
		if Small((shard.Stored-shard.Files*overhead)/2, shard.Logical) { // real tables have much in common
			t.Fatalf("shard %+v would have to be merged", shard)
		}
	}
}
