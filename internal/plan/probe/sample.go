package probe

import (
	"math/rand/v2"

	"github.com/longshore-db/longshore/internal/pb"
)

const (
	sampleSize = 1024
	pieceSize  = 32 << 20
	// maxPieces bounds the work for one file, whatever size the manifest gives it.
	maxPieces = 64
)

// Sampler draws evenly from the requests that would read a backup. So a sample has the backup's mix
// of sizes, and meets a store's limit on requests or on bytes as the restore would.
type Sampler struct {
	Pieces []*pb.FileRange
	seen   int64
}

// Add offers a file's pieces.
func (s *Sampler) Add(file string, size int64) {
	for offset := int64(0); offset < min(size, maxPieces*pieceSize); offset += pieceSize {
		s.seen++
		i := rand.Int64N(s.seen)
		if i >= sampleSize {
			continue
		}
		// Shuffled as it fills, since a slow reader gets through only a part of the sample.
		if s.seen <= sampleSize {
			s.Pieces = append(s.Pieces, nil)
			s.Pieces[s.seen-1] = s.Pieces[i]
		}
		s.Pieces[i] = &pb.FileRange{File: file, Offset: offset, Length: min(pieceSize, size-offset)}
	}
}
