package local

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

// A process keeps its port for life, so nothing else may take the port while it is stopped. Ports
// therefore lie below the range that kernels give to outgoing connections, and are reserved in
// blocks: a block is taken while a link to an existing cluster folder bears its first port as a name.
const (
	firstPort = 10240
	endPort   = 32768
	blockSize = 16
)

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// claimsDir returns the folder that holds this user's claims on ports.
func claimsDir() (string, error) {
	claims := filepath.Join(os.TempDir(), fmt.Sprintf("longshore-ports-%d", os.Getuid()))
	return claims, os.MkdirAll(claims, 0o700)
}

// reservePorts renews dir's claim on the ports that it has, and adds blocks until it has want ports.
func reservePorts(dir string, ports []int, want int) ([]int, error) {
	claims, err := claimsDir()
	if err != nil {
		return nil, err
	}
	unlock, err := lockDir(claims)
	if err != nil {
		return nil, err
	}
	defer unlock()

	for i := 0; i < len(ports); i += blockSize {
		if _, err := claim(claims, ports[i], dir); err != nil {
			return nil, err
		}
	}
	// A random order also keeps clear, most of the time, of other users' stopped clusters.
	for _, block := range rand.Perm((endPort - firstPort) / blockSize) {
		if len(ports) >= want {
			break
		}
		first := firstPort + block*blockSize
		// Probing a claimed block could take a port from a process that is starting.
		if exists(filepath.Join(claims, strconv.Itoa(first))) || slices.Contains(ports, first) || !unused(first) {
			continue
		}
		if won, err := claim(claims, first, dir); err != nil {
			return nil, err
		} else if won {
			for port := first; port < first+blockSize; port++ {
				ports = append(ports, port)
			}
		}
	}
	if len(ports) < want {
		return nil, errors.New("no loopback ports are left; delete the folders of local clusters that you no longer need")
	}
	return ports, nil
}

// claim takes a block for dir, unless it is taken. The caller holds the lock on claims.
func claim(claims string, first int, dir string) (won bool, err error) {
	link := filepath.Join(claims, strconv.Itoa(first))
	if exists(link) {
		return false, nil
	}
	if err := os.Remove(link); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return true, os.Symlink(dir, link)
}

// unused reports whether nothing listens on a block's ports.
func unused(first int) bool {
	for port := first; port < first+blockSize; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	return true
}

// lockDir waits for the exclusive use of a folder.
func lockDir(path string) (unlock func(), err error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), dir.Close())
	}
	return func() { _ = dir.Close() }, nil
}
