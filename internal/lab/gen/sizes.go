package gen

import (
	"crypto/sha256"
	"io"
)

// A sizeModel converts between a file's pairs and its stored size. It is
// measured on sample files, so it follows any change to the file format.
type sizeModel struct {
	samples []sizeSample // ascending; the first is of one pair
	digest  []byte       // of the sample files
}

type sizeSample struct{ pairs, size float64 }

func (k dataKind) measureSizes() (sizeModel, error) {
	var model sizeModel
	digest := sha256.New()
	for _, pairs := range []int64{1, 2, 4, 16, 128, 8192} {
		files := max(1, 512/(pairs+7)) // small files vary more
		var total int64
		for seed := range uint64(files) {
			f, err := k.writeFile(io.Discard, "sample.sst", k.pairs(mix(seed), 0, pairs))
			if err != nil {
				return sizeModel{}, err
			}
			total += f.Size
			digest.Write(f.SHA256[:])
		}
		model.samples = append(model.samples, sizeSample{float64(pairs), float64(total) / float64(files)})
	}
	model.digest = digest.Sum(nil)
	return model, nil
}

func (m sizeModel) smallest() float64 { return m.samples[0].size }

// pairs returns how many pairs, on average, make a file of that size.
func (m sizeModel) pairs(size float64) float64 {
	a, b := m.segment(func(s sizeSample) bool { return s.size < size })
	return a.pairs + (size-a.size)*(b.pairs-a.pairs)/(b.size-a.size)
}

// size is the inverse of pairs.
func (m sizeModel) size(pairs float64) float64 {
	a, b := m.segment(func(s sizeSample) bool { return s.pairs < pairs })
	return a.size + (pairs-a.pairs)*(b.size-a.size)/(b.pairs-a.pairs)
}

// segment returns the neighbouring samples to interpolate between, or the last two.
func (m sizeModel) segment(below func(sizeSample) bool) (a, b sizeSample) {
	i := 1
	for i < len(m.samples)-1 && below(m.samples[i]) {
		i++
	}
	return m.samples[i-1], m.samples[i]
}
