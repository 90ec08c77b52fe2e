package plan

import (
	"encoding/binary"
	"errors"
	"testing"
)

func TestAPlanStopsGrowingAtItsLimits(t *testing.T) {
	for keyBytes, most := range map[int]int64{8: maxEdges + 2, 60_000: maxEdgeBytes/60_000 + 3} {
		const files, size = 4 << 20, 1 << 30
		s := NewSplitter([]Table{{Stored: files * size, Logical: files * size, Files: files}}, Options{})
		var added int64
		for ; s.Check() == nil && added < files; added++ {
			key := binary.BigEndian.AppendUint64(make([]byte, keyBytes-8), uint64(added))
			s.Add(0, File{Stored: size, Logical: size, FirstKey: key, LastKey: key})
		}
		if !errors.Is(s.Check(), ErrTooLarge) || added > most || added < most/2 {
			t.Errorf("with keys of %d bytes, it took %d files and gave %v", keyBytes, added, s.Check())
		}
	}
}
