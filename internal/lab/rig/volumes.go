package rig

import (
	"github.com/longshore-db/longshore/internal/lab/volume"
)

// volumeImages holds the volumes' blocks. It is in RAM, so that their caps are their only limit.
const volumeImages = "/dev/shm"

// mountVolumes gives each node a volume as its data folder, if the configuration asks for them.
func (r *Rig) mountVolumes() error {
	if r.config.VolumeSize == 0 {
		return nil
	}
	for _, node := range r.Cluster.Nodes() {
		v, err := volume.Mount(r.Cluster.DataDir(node.Name), volumeImages, r.config.VolumeSize)
		if err != nil {
			return err
		}
		r.onClose(v.Close)
		r.Volumes = append(r.Volumes, v)
	}
	return nil
}
