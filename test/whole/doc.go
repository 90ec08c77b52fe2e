// Package whole runs the whole system on a simulated clock: real coordinators, nodes, Pebble, TLS, gRPC, the S3 client,
// the store emulator and the real commands, in one [testing/synctest] bubble. Only the network and the disks are models.
//
//	func TestSomething(t *testing.T) {
//		whole.RunSeeds(t, 4, func(w *whole.World) {
//			url, data := w.Store.Generate("b", gen.Config{Tables: 9, Files: 20, Bytes: 8 << 20, Seed: w.Seed})
//			c := w.NewCluster("main", 6)
//			restore := c.Start("restore", url, "--rate-limit", "1MB/s")
//			c.Inflict(time.Minute, whole.Faults...)
//			restore.Succeeds()
//			c.Holds(data, "")
//		})
//	}
//
// Time passes only while every goroutine waits, so work costs no simulated time, and a busy machine causes no timeout.
// A seed fixes the data, the requests and the faults, but not the order of goroutines.
//
// A goroutine that waits for a mutex stops the clock, so nothing may sleep under a mutex that another wants. Pebble
// syncs under its mutexes, so disks can be slow, frozen or full to the last byte only in a build with the flags that slowdisks.sh prints.
// A stock build of the tests makes such a build, and runs its scenarios in that. A holder that waits for the network takes a parallel.QueueLock.
package whole
