package rig

import (
	"github.com/longshore-db/longshore/internal/lab/volume"
)

// volumeImages holds the volumes' blocks. It is in RAM, so that their caps are their only limit.
const volumeImages = "/dev/shm"

// mountVolume mounts a volume as a node's data folder, if the configuration asks for them.
func (r *Rig) mountVolume(at string) error {
	if r.config.VolumeSize == 0 {
		return nil
	}
	v, err := volume.Mount(at, volumeImages, r.config.VolumeSize)
	if err != nil {
		return err
	}
	r.onClose(v.Close)
	r.Volumes = append(r.Volumes, v)
	return nil
}
