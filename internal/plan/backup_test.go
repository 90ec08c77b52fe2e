package plan

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"testing"
)

const mib = 1 << 20

// TestMain seeds the property tests. -rapid.seed=0 draws new cases.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// model is a backup as the splitter sees it.
type model struct {
	tables []Table
	files  []File
}

// add appends a table with files of the given stored sizes, which hold ratio
// times as many key and value bytes.
func (m *model) add(first bool, ratio float64, sizes ...int64) {
	t := Table{FirstFile: int64(len(m.files)), Files: int64(len(sizes)), Rank: uint32(oneIf(first))}
	for i, size := range sizes {
		key := binary.BigEndian.AppendUint32(nil, uint32(i))
		f := File{Stored: size, Logical: int64(float64(size)*ratio) + 1, FirstKey: append(key[:4:4], 'a'), LastKey: append(key[:4:4], 'z')}
		t.Stored, t.Logical = t.Stored+f.Stored, t.Logical+f.Logical
		m.files = append(m.files, f)
	}
	m.tables = append(m.tables, t)
}

func (m *model) split(o Options) Split {
	s := NewSplitter(m.tables, o)
	for i, t := range m.tables {
		for _, f := range m.files[t.FirstFile:][:t.Files] {
			s.Add(i, f)
		}
	}
	return s.Finish()
}

// heavyTailed returns a backup whose table sizes fall off as a power of their
// rank, and whose file sizes vary tenfold within a table.
func heavyTailed(seed uint64, tables, files int, bytes float64) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	share := func(rank int, power float64) float64 { return math.Pow(float64(rank+1), -power) }
	var byteSum, fileSum float64
	for rank := range tables {
		byteSum, fileSum = byteSum+share(rank, 1.3), fileSum+share(rank, 1.1)
	}
	m := new(model)
	for _, rank := range random.Perm(tables) {
		sizes := make([]int64, 1+int(float64(files-tables)*share(rank, 1.1)/fileSum))
		mean := bytes * share(rank, 1.3) / byteSum / float64(len(sizes))
		for i := range sizes {
			sizes[i] = 1 + int64(mean*(1+9*random.Float64())/5.5)
		}
		m.add(false, 2, sizes...)
	}
	return m
}
