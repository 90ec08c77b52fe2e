package trust

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"
)

// Processes that have lost their disks look like a new cluster's, so only the cluster folder can tell them which they are.
// Making an authority permits founding one catalog. The permit ends for a folder once its holder has heard of a catalog,
// and for all folders after FoundingPeriod, since a folder may be read-only, or a copy from before the founding.

// FoundingPeriod is how long after Init a new cluster's coordinators may start.
const FoundingPeriod = time.Hour

// FoundedFile is in a cluster folder whose holder has heard of a catalog.
const FoundedFile = "founded"

// permit is a folder's permit to found a catalog.
type permit struct {
	authority string
	ends      time.Time
	path      string
	mark      []byte // names the authority, so that a file which another has left behind does not count

	spending sync.Once
	spent    atomic.Bool
}

func loadPermit(dir string, authority *x509.Certificate) *permit {
	p := &permit{
		authority: authority.Subject.CommonName,
		ends:      authority.NotBefore.Add(backdate + FoundingPeriod),
		path:      filepath.Join(dir, FoundedFile),
		mark:      fmt.Appendf(nil, "%s has had a catalog. Because of this file, its processes do not pass for a new cluster after losing their disks.\n", authority.Subject.CommonName),
	}
	found, _ := os.ReadFile(p.path)
	p.spent.Store(bytes.Equal(found, p.mark))
	return p
}

// FoundingEnds returns the end of the authority's FoundingPeriod.
func (f *Folder) FoundingEnds() time.Time { return f.permit.ends }

// PermitID is the same for all the folders of one authority, and very likely differs for another.
func (f *Folder) PermitID() uint16 { return uint16(crc32.ChecksumIEEE([]byte(f.permit.authority))) }

// MayFound reports whether processes with empty disks are a new cluster, as far as the folder shows, if they started at the given time.
func (f *Folder) MayFound(started time.Time) bool {
	return !f.Founded() && started.Before(f.permit.ends)
}

// Founded reports whether the folder's holder has heard of a catalog under its authority.
func (f *Folder) Founded() bool { return f.permit.spent.Load() }

// NoteFounded makes Founded true, also for later holders if the folder can be written. It is safe for concurrent use.
func (f *Folder) NoteFounded() { f.permit.spend() }

func (p *permit) spend() {
	p.spending.Do(func() {
		if !p.spent.Swap(true) {
			// A read-only folder is normal. Its permit ends with the period.
			_ = renameio.WriteFile(p.path, p.mark, 0o644, renameio.WithTempDir(filepath.Dir(p.path)), renameio.WithStaticPermissions(0o644))
		}
	})
}
