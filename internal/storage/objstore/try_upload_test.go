package objstore_test

import (
	"io/fs"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestATrialUploadIsDeletedOnlyWhereTheStoreKeepsIt(t *testing.T) {
	objstoretest.SetEnv(t)
	store := objstoretest.Emulator(t, emulator.Config{})
	for _, ignoresDigest := range []bool{false, true} {
		var deleted atomic.Bool
		s := open(t, store.Gateway(t, "b", func(r *http.Request) objstoretest.Answer {
			if r.Method == http.MethodDelete {
				deleted.Store(true)
			}
			if ignoresDigest {
				r.Header.Del("Content-Md5")
			}
			return nil
		}))
		wantError(t, objstore.Retrying(s).TryUpload(t.Context(), "trial", 0), nil)
		_, err := s.Read(t.Context(), "trial", 0, -1)
		if wantError(t, err, fs.ErrNotExist); deleted.Load() != ignoresDigest {
			t.Errorf("ignoring the digest is %v, and deleting %v", ignoresDigest, deleted.Load())
		}
	}
}
