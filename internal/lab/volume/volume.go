// Package volume gives a process a disk of its own: an ext4 file system on a loop device, whose
// bandwidth and operations the kernel caps. As on a cloud volume, all reads, writes and syncs wait in
// one queue, so a log's sync waits behind bulk writes.
//
// It needs root, util-linux, e2fsprogs and the blkio controller of cgroup v1. The caps are set in the
// root cgroup, for the volume's device only, so that they also hold for the kernel's writeback and journal.
package volume

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// throttleFiles is the start of the names of the files that hold the caps.
const throttleFiles = "/sys/fs/cgroup/blkio/blkio.throttle."

// keeper mounts a volume, prints its device number, and removes it when its input ends. It is a process
// of its own so that a lab that is killed leaves no mount, and no cap on a device that others will reuse.
const keeper = `set -e
dir=$1 image=$(mktemp -p "$2" longshore-volume-XXXXXX)
trap 'rm -f "$image"' EXIT
truncate -s "$3" "$image"
mkfs.ext4 -q -m 0 -E lazy_itable_init=0,lazy_journal_init=0 "$image"
mount -o loop "$image" "$dir"
rm "$image"
device=$(mountpoint -d "$dir")
echo "$device"
set +e
read -r _
for cap in read_bps write_bps read_iops write_iops; do echo "$device 0" >"$4${cap}_device"; done
umount --lazy "$dir"`

// Caps limit reads, and separately writes. Zero is no cap.
type Caps struct {
	Rate       int64 // bytes a second
	Operations int64 // a second
}

// Volume is a mounted disk.
type Volume struct {
	device string // major:minor
	keeper *exec.Cmd
	input  io.Closer
	errors bytes.Buffer
}

// Mount makes an empty, uncapped volume of size bytes at dir. Its blocks take room in the folder
// imageDir as they are written. The caller closes the volume, which discards its data.
func Mount(dir, imageDir string, size int64) (*Volume, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	v := &Volume{keeper: exec.Command("sh", "-c", keeper, "sh", dir, imageDir, fmt.Sprint(size), throttleFiles)}
	v.keeper.Stderr = &v.errors
	v.keeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // so that Ctrl-C does not reach it
	input, inErr := v.keeper.StdinPipe()
	output, outErr := v.keeper.StdoutPipe()
	if err := errors.Join(inErr, outErr, v.keeper.Start()); err != nil {
		return nil, err
	}
	v.input = input
	device, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return nil, fmt.Errorf("mount a volume, which needs root and loop devices: %w", v.Close())
	}
	v.device = strings.TrimSpace(device)
	return v, nil
}

// SetCaps replaces the volume's caps.
func (v *Volume) SetCaps(c Caps) error {
	for name, limit := range map[string]int64{"read_bps": c.Rate, "write_bps": c.Rate, "read_iops": c.Operations, "write_iops": c.Operations} {
		if err := os.WriteFile(throttleFiles+name+"_device", fmt.Appendln(nil, v.device, limit), 0); err != nil {
			return fmt.Errorf("cap a volume, which needs the blkio controller of cgroup v1: %w", err)
		}
	}
	return nil
}

// Traffic is what a volume has carried since its device was made.
type Traffic struct{ ReadBytes, WrittenBytes int64 }

// Traffic returns the device's counters.
func (v *Volume) Traffic() (Traffic, error) {
	const sector = 512
	stat, err := os.ReadFile("/sys/dev/block/" + v.device + "/stat")
	if err != nil {
		return Traffic{}, err
	}
	var read, written, other int64
	_, err = fmt.Sscan(string(stat), &other, &other, &read, &other, &other, &other, &written)
	return Traffic{read * sector, written * sector}, err
}

// Close lifts the caps and unmounts the volume.
func (v *Volume) Close() error {
	if err := errors.Join(v.input.Close(), v.keeper.Wait()); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(v.errors.Bytes()))
	}
	return nil
}
