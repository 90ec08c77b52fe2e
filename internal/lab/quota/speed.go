package quota

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// referenceTime is what Speed's task takes on the reference processor, a Xeon of the Ice Lake family at 2.8 GHz.
const referenceTime = 1230 * time.Microsecond

// Speed returns how many times faster this machine's processor is than the reference. The task is a node's in small:
// it hashes a file three times, once for each replica, and decompresses a part. It uses only the standard library,
// so no change to Longshore moves it. The best of many short tries hardly depends on what else the machine does.
func Speed() (float64, error) {
	const tries, fileSize, partSize = 1000, 200_000, 100_000
	var text, packed bytes.Buffer
	for random := rand.New(rand.NewPCG(1, 1)); text.Len() < fileSize; {
		fmt.Fprintf(&text, "key-%d=%x\n", text.Len(), random.Uint64())
	}
	packer, err := flate.NewWriter(&packed, flate.BestSpeed)
	if err != nil {
		return 0, err
	}
	_, err = packer.Write(text.Bytes()[:partSize])
	if err := errors.Join(err, packer.Close()); err != nil {
		return 0, err
	}
	best := time.Hour
	for range tries {
		began := time.Now()
		for range 3 {
			sha256.Sum256(text.Bytes())
		}
		if _, err := io.Copy(io.Discard, flate.NewReader(bytes.NewReader(packed.Bytes()))); err != nil {
			return 0, err
		}
		best = min(best, time.Since(began))
	}
	return float64(referenceTime) / float64(best), nil
}
