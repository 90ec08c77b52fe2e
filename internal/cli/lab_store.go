package cli

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

func newLabStoreCommand(env *environment) *cobra.Command {
	var (
		dir, listen string
		config      emulator.Config
		faults      = &config.Faults
	)
	command := &cobra.Command{
		Use:   "store --dir DIR [--listen ADDR]",
		Short: "Serve a folder as an S3 store, with latency, caps and faults",
		Long: `Serve a folder as an S3 store until interrupted. Its subfolders are the buckets. It takes
uploads, and GET /_stats gives its counts of requests and bytes. It makes the data files of a backup
from "lab gen --thin" when they are asked for.

It checks no signatures: whoever can reach the address can read and write the buckets.`,
		Example: `  longshore lab store --dir store --listen 127.0.0.1:9000 --latency 30ms --bandwidth 200MB/s
  longshore lab store --dir store --errors 0.02 --cuts 0.01 --stalls 0.002
  longshore inspect 's3://backups/one?endpoint=http://127.0.0.1:9000'`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&dir, "dir", "", "`folder` whose subfolders are the buckets")
	flags.StringVar(&listen, "listen", "127.0.0.1:9000", "`address` to listen on")
	flags.DurationVar(&config.Latency, "latency", 0, "median time to the first byte")
	flags.DurationVar(&config.LatencyP99, "latency-p99", 0, "99th percentile of that time (default: no tail)")
	flags.Var((*units.RateFlag)(&config.Bandwidth), "bandwidth", "cap on all connections together")
	flags.Var((*units.RateFlag)(&config.ConnBandwidth), "conn-bandwidth", "cap on each connection")
	flags.Int64Var(&config.Requests, "requests", 0, "requests a second; any more get 503 SlowDown")
	flags.Float64Var(&faults.Errors, "errors", 0, "`share` of requests that get 500 InternalError, from 0 to 1")
	flags.Float64Var(&faults.Cuts, "cuts", 0, "`share` of bodies that are cut short")
	flags.Float64Var(&faults.Stalls, "stalls", 0, "`share` of bodies that stall")
	flags.DurationVar(&faults.StallFor, "stall-for", time.Minute, "with --stalls, how long each lasts")
	flags.Float64Var(&faults.Flips, "flips", 0, "`share` of bodies with one wrong bit")
	flags.BoolVar(&faults.Denied, "denied", false, "refuse requests as not allowed")
	flags.BoolVar(&faults.Archived, "archived", false, "refuse reads as if the objects were in cold storage")
	flags.BoolVar(&faults.Expired, "expired", false, "refuse credentials as expired, apart from --access-key-id")
	flags.StringVar(&faults.AccessKeyID, "access-key-id", "", "accept only requests that name this `id`")
	flags.StringVar(&faults.Match, "match", "", "limit the faults to objects whose key contains this `text`")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the latencies and faults")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if dir == "" {
			return usagef("no folder is named: pass --dir DIR")
		}
		if err := config.Check(); err != nil {
			return usageError{err}
		}
		if err := os.MkdirAll(dir, 0o777); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", listen)
		if err != nil {
			return err
		}
		server := emulator.New(gen.Serving(emulator.Dir(dir)), config)
		context.AfterFunc(command.Context(), func() { _ = listener.Close() })
		endpoint := "http://" + listener.Addr().String()
		err = env.result(map[string]string{"endpoint": endpoint}, "Serving %s as s3://BUCKET/PREFIX?endpoint=%s", printable(dir), endpoint)
		if err == nil {
			err = server.Serve(listener)
		}
		return errors.Join(err, server.Close())
	}
	return command
}
