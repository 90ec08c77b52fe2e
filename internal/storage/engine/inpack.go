package engine

import "path/filepath"

// InPack returns where a file lies: the path of its pack below the engine's folder, and its offset and
// size there. The path is "" for one of Pebble's own files. Fault tests aim at files with it.
func (f StoredFile) InPack() (path string, offset, size int64) {
	if !f.object.IsRemote() {
		return "", 0, 0
	}
	x := parseExtent(f.object.Remote.CustomObjectName)
	return filepath.Join(packDir, packName(x.pack)), x.offset, x.size
}
