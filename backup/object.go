package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// readAttempts tells bytes that are stored wrong from bytes that were altered
	// on their way.
	readAttempts = 16
	// maxPreallocation is how far a size in the manifest is trusted before the bytes come.
	maxPreallocation = 256 << 20
)

// A mismatch says how an object differs from its entry in the manifest.
type mismatch struct {
	error
	extent Extent
}

// WrongExtent returns the extent that an error has found missing or altered in the store, if it says that.
func WrongExtent(err error) (_ Extent, wrong bool) {
	m, wrong := errors.AsType[mismatch](err)
	return m.extent, wrong
}

// readVerified returns an extent, decrypted, that has the right size and digest. If the store
// has no such thing, the error is a [mismatch].
//
// A gateway's page or an unmounted share also looks like that, but replaces the root
// too. So an answer is believed only if it is wrong both before and after a call of
// checkRoot that succeeds.
func (r DataReader) readVerified(ctx context.Context, e Extent) ([]byte, error) {
	size, digest := e.Size, e.SHA256
	var wrong error
	var last [sha256.Size]byte
	var same int
	for left := readAttempts; left > 0; left-- {
		if left == 1 && r.checkRoot != nil {
			if err := r.checkRoot(ctx); err != nil {
				return nil, err
			}
		}
		data, err := readObject(ctx, extentSource{r.Source, e}, e.Name, size, size)
		r.Key.Apply(e.Name, e.Offset, data)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			wrong, left = errors.New("it is missing"), min(left, 2) // no noise on the way gives this answer
		case err != nil:
			return nil, err
		case int64(len(data)) < size:
			wrong = fmt.Errorf("it has only %d of its %d bytes", len(data), size)
		case int64(len(data)) > size:
			wrong = fmt.Errorf("it is longer than its %d bytes", size)
		case sha256.Sum256(data) != digest:
			wrong = errors.New("its SHA-256 is not the manifest's")
		default:
			return data, nil
		}
		if r.SameAnswers > 0 && r.checkRoot == nil {
			if sum := sha256.Sum256(data); sum != last {
				last, same = sum, 0
			}
			if same++; same >= r.SameAnswers {
				break
			}
		}
	}
	return nil, mismatch{wrong, e}
}

// checkRoot fails unless the store still serves the root that b was opened with.
func (b *Backup) checkRoot(ctx context.Context) error {
	data, err := readRoot(ctx, b.src)
	if err == nil && sha256.Sum256(data) != b.Digest {
		err = fmt.Errorf("the store's answer for %s has changed", RootName)
	}
	if err != nil {
		// The cause is not wrapped, since callers take fs.ErrNotExist to be about the object that they asked for.
		return errors.New("the backup cannot be reached; check that it is still at its URL, and any gateway on the way: " + err.Error())
	}
	return nil
}

// readRoot returns the root's bytes. No digest covers them, so it reads two copies
// at once, and more until two agree.
func readRoot(ctx context.Context, src Source) ([]byte, error) {
	var seen [][]byte
	for range readAttempts {
		var (
			copies [2][]byte
			reads  parallel.Group
		)
		for i := range copies {
			reads.Go(func() (err error) {
				copies[i], err = readObject(ctx, src, RootName, 64<<10, MaxRootSize)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		for _, data := range copies {
			if slices.ContainsFunc(seen, func(other []byte) bool { return bytes.Equal(data, other) }) {
				return data, nil
			}
			seen = append(seen, data)
		}
	}
	return nil, errors.New("the store gives other bytes every time; check the store and the network to it")
}

// readObject returns at most limit+1 bytes, so that the caller can tell an
// object that is too long.
func readObject(ctx context.Context, src Source, name string, expected, limit int64) ([]byte, error) {
	body, err := src.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, min(expected, maxPreallocation)+bytes.MinRead))
	_, err = buffer.ReadFrom(io.LimitReader(body, limit+1))
	return buffer.Bytes(), err
}

// readBundle returns a whole bundle, or no bytes if it is too long. It finds that out before it has read much.
func readBundle(ctx context.Context, src Source, name string) ([]byte, error) {
	const firstLook = 16 << 20
	body, err := src.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	first, err := io.ReadAll(io.LimitReader(body, firstLook))
	if err != nil || len(first) < firstLook {
		return first, err
	}
	if ranged, ok := src.(RangeSource); ok { // a sound bundle has no such byte, which is an error
		if past, _ := readObject(ctx, extentSource{ranged, Extent{Offset: MaxBundleSize, Size: 1}}, name, 1, 1); len(past) > 0 {
			return nil, nil
		}
	}
	data, err := io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(first), body), MaxBundleSize+1))
	if len(data) > MaxBundleSize {
		return nil, nil
	}
	return data, err
}

// extentSource serves one extent as if it were a whole object.
type extentSource struct {
	src    Source
	extent Extent
}

func (s extentSource) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if ranged, ok := s.src.(RangeSource); ok && IsBundle(name) {
		return ranged.GetRange(ctx, name, s.extent.Offset, s.extent.Size)
	}
	body, err := s.src.Get(ctx, name)
	if err != nil || !IsBundle(name) {
		return body, err
	}
	if _, err := io.CopyN(io.Discard, body, s.extent.Offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, body.Close())
	}
	return readCloser{io.LimitReader(body, s.extent.Size), body}, nil
}
