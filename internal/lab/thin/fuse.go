package thin

import (
	"context"
	"os"
	"path/filepath"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// node passes all calls to the real folder, but for the contents and sizes of thin files.
type node struct {
	*fs.LoopbackNode
	volume *volume
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode), n.volume}
}

// realPath returns the path of a child, or with no name the node's own.
func (n *node) realPath(name string) string { return filepath.Join(n.RootData.Path, n.Path(nil), name) }

func (n *node) correctSize(name string, attr *fuse.Attr) {
	if file, _ := n.volume.fileAt(n.realPath(name)); file != nil {
		setSize(attr, file)
	}
}

func setSize(attr *fuse.Attr, file *File) {
	const sector = 512
	attr.Size = uint64(file.Size())
	attr.Blocks = (attr.Size + sector - 1) / sector
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer n.correctSize(name, &out.Attr)
	return n.LoopbackNode.Lookup(ctx, name, out)
}

func (n *node) Link(ctx context.Context, to fs.InodeEmbedder, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	n.volume.naming.Lock()
	defer n.volume.naming.Unlock()
	defer n.correctSize(name, &out.Attr)
	return n.LoopbackNode.Link(ctx, to, name, out)
}

func (n *node) Getattr(ctx context.Context, f fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	defer n.correctSize("", &out.Attr)
	return n.LoopbackNode.Getattr(ctx, f, out)
}

// Setattr refuses to truncate a thin file, which Longshore never does.
func (n *node) Setattr(ctx context.Context, f fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if file, _ := n.volume.fileAt(n.realPath("")); file != nil {
		if size, resized := in.GetSize(); resized && int64(size) != file.Size() {
			return syscall.ENOTSUP
		}
		f, in.Valid = nil, in.Valid&^fuse.FATTR_SIZE
		defer setSize(&out.Attr, file)
	}
	return n.LoopbackNode.Setattr(ctx, f, in, out)
}

// Allocate takes no real space, since a node's reserve alone would be larger than all its thin files.
func (*node) Allocate(context.Context, fs.FileHandle, uint64, uint64, uint32) syscall.Errno { return 0 }

func (*node) CopyFileRange(context.Context, fs.FileHandle, uint64, *fs.Inode, fs.FileHandle, uint64, uint64, uint64) (uint32, syscall.Errno) {
	return 0, syscall.ENOSYS
}

func (n *node) Unlink(ctx context.Context, name string) syscall.Errno {
	return n.volume.unname(n.realPath(name), func() syscall.Errno { return n.LoopbackNode.Unlink(ctx, name) })
}

func (n *node) Rename(ctx context.Context, name string, parent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	if n.volume.isThin(name) != n.volume.isThin(newName) || flags&fs.RENAME_EXCHANGE != 0 {
		return syscall.EXDEV
	}
	return n.volume.unname(parent.(*node).realPath(newName), func() syscall.Errno {
		return n.LoopbackNode.Rename(ctx, name, parent, newName, flags)
	})
}

func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	const block = 4096
	free := uint64(max(0, n.volume.Size-n.volume.used.Load())) / block
	*out = fuse.StatfsOut{Blocks: uint64(n.volume.Size) / block, Bfree: free, Bavail: free, Bsize: block, Frsize: block, NameLen: 255}
	return 0
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	v, path := n.volume, n.realPath(name)
	v.naming.Lock()
	defer v.naming.Unlock()
	inode, opened, fuseFlags, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	if errno == 0 && v.isThin(name) {
		_ = opened.(fs.FileReleaser).Release(ctx) // nothing was written
		_, stat := v.fileAt(path)
		v.files.LoadOrStore(stat.Ino, new(File))
		opened, fuseFlags, errno = v.open(path)
	}
	return inode, opened, fuseFlags, errno
}

func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if path := n.realPath(""); n.volume.isThin(path) {
		return n.volume.open(path)
	}
	return n.LoopbackNode.Open(ctx, flags)
}

// handle is an open thin file.
type handle struct {
	volume *volume
	file   *File
	log    *os.File
}

func (v *volume) open(path string) (fs.FileHandle, uint32, syscall.Errno) {
	file, _ := v.fileAt(path)
	if file == nil {
		return nil, 0, syscall.ENOENT
	}
	log, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, 0, fs.ToErrno(err)
	}
	return &handle{v, file, log}, fuse.FOPEN_DIRECT_IO, 0
}

func (h *handle) Read(_ context.Context, out []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	out, err := h.file.read(h.log, out, offset)
	if err != nil {
		return nil, syscall.EIO
	}
	return fuse.ReadResultData(out), 0
}

func (h *handle) Write(_ context.Context, b []byte, offset int64) (uint32, syscall.Errno) {
	if h.volume.used.Load() >= h.volume.Size {
		return 0, syscall.ENOSPC
	}
	grown, err := h.file.write(h.log, b, offset)
	h.volume.used.Add(grown)
	return uint32(len(b)), fs.ToErrno(err)
}

func (h *handle) Getattr(_ context.Context, out *fuse.AttrOut) syscall.Errno {
	var stat syscall.Stat_t
	err := syscall.Fstat(int(h.log.Fd()), &stat)
	out.FromStat(&stat)
	setSize(&out.Attr, h.file)
	return fs.ToErrno(err)
}

func (h *handle) Flush(context.Context) syscall.Errno { return fs.ToErrno(h.file.flush(h.log)) }

func (h *handle) Fsync(ctx context.Context, _ uint32) syscall.Errno {
	if errno := h.Flush(ctx); errno != 0 {
		return errno
	}
	return fs.ToErrno(h.log.Sync())
}

func (h *handle) Release(ctx context.Context) syscall.Errno {
	defer h.log.Close()
	return h.Flush(ctx)
}
