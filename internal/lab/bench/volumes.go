package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/volume"
)

const (
	volumeRoom    = 4 // times a node's share of the data, so that no volume is near full
	evictInterval = 500 * time.Millisecond
)

func (s Scenario) volumeSize() int64 {
	if s.Volume == (volume.Caps{}) {
		return 0
	}
	return 2*gb + volumeRoom*replicas*s.Data.Bytes/int64(s.Nodes)
}

func (r *run) capVolumes(caps volume.Caps) (err error) {
	for _, v := range r.Volumes {
		err = errors.Join(err, v.SetCaps(caps))
	}
	return err
}

// volumeTraffic adds up what all volumes have carried.
func (r *run) volumeTraffic() (sum volume.Traffic) {
	for _, v := range r.Volumes {
		t, _ := v.Traffic() // If the counters cannot be read, the figures show no traffic.
		sum.ReadBytes, sum.WrittenBytes = sum.ReadBytes+t.ReadBytes, sum.WrittenBytes+t.WrittenBytes
	}
	return sum
}

// tableFiles lists the files of table data that the nodes hold now.
func (r *run) tableFiles() (paths []string) {
	for _, node := range r.Cluster.Nodes() {
		// Files come and go during the walk, so errors are expected.
		_ = filepath.WalkDir(r.Cluster.DataDir(node.Name), func(path string, _ fs.DirEntry, _ error) error {
			if ext := filepath.Ext(path); ext == ".sst" || ext == ".pack" {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

// evict drops files from the page cache, as a node with far more data than memory would have.
func evict(paths []string) {
	for _, path := range paths {
		if file, err := os.Open(path); err == nil { // A compaction may have deleted it.
			volume.Evict(file)
			_ = file.Close()
		}
	}
}

// keepCold keeps the files that the nodes hold now out of the page cache, until ctx ends.
func (r *run) keepCold(ctx context.Context) {
	paths := r.tableFiles()
	evict(paths)
	go func() {
		for parallel.Sleep(ctx, evictInterval) {
			evict(paths)
		}
	}()
}
