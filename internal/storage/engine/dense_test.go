package engine

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// BenchmarkDense measures gets on a node with as many attached files of 33 MB as one of 720 GB has,
// and on a small one, each with the cache of a machine with 8 GB. All the files are links to one, so
// the page cache serves every read. Run it with -benchtime=200000x.
func BenchmarkDense(b *testing.B) {
	const fileSize, shardFiles, cacheSize = 33e6, 8, 8e9 / memoryPerCacheByte
	key := func(i int) []byte { return fmt.Appendf(nil, "order/%018d", i) }
	var body bytes.Buffer
	writer, random, value := backup.NewFileWriter(&body), rand.NewChaCha8([32]byte{}), make([]byte, 256)
	pairs := 0
	for ; writer.Size() < fileSize; pairs++ {
		_, _ = random.Read(value[:len(value)/3])
		check(b, writer.Add(key(pairs), value))
	}
	file, path := must(writer.Finish("f")), filepath.Join(b.TempDir(), "file")
	check(b, os.WriteFile(path, body.Bytes(), 0o600))

	for _, files := range []int{32, 22_000} {
		disk := countReads(vfs.Default)
		e := open(b, Config{FS: disk, Dir: b.TempDir(), Log: slog.New(slog.DiscardHandler), CacheSize: cacheSize})
		check(b, e.Sweep())
		leases := make([]*Lease, files/shardFiles)
		for shard := range leases {
			first := uint64(1 + shard*shardFiles)
			pack := must(e.CreatePack(space.Loads, slices.Repeat([]int64{file.Size}, shardFiles)...))
			var attached []File
			for i, part := range pack.parts {
				check(b, os.Symlink(path, e.packs.path(part.file.id)))
				attached = append(attached, File{first + uint64(i), part.start, file.Size, file.FirstKey, file.LastKey, nil})
			}
			leases[shard] = must(e.Claim(keys.TablesSpan(first, shardFiles)))
			check(b, leases[shard].Attach(pack, attached))
			check(b, pack.Close())
		}
		all := uint64(files * pairs)
		zipf := rand.NewZipf(rand.New(random), 1.01, 1, all-1)
		for _, load := range []struct {
			name string
			next func() uint64
		}{
			{"uniform", func() uint64 { return rand.Uint64N(all) }},
			{"zipf", func() uint64 { return zipf.Uint64() * 1_000_000_007 % all }},
		} {
			get := func() {
				n := int(load.next())
				table := n / pairs
				if _, found, err := leases[table/shardFiles].Get(keys.Encode(uint64(1+table), key(n%pairs))); !found {
					b.Fatalf("pair %d is missing: %v", n, err)
				}
			}
			b.Run(fmt.Sprintf("%d-files/%s", files, load.name), func(b *testing.B) {
				for range 4 * files {
					get()
				}
				var times []time.Duration
				read := disk.during(func() {
					for b.Loop() {
						began := time.Now()
						get()
						times = append(times, time.Since(began))
					}
				})
				slices.Sort(times)
				b.ReportMetric(float64(read)/float64(len(times))/1e3, "KB/get")
				b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
			})
		}
		check(b, e.Close())
	}
}
