package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"golang.org/x/term"

	"github.com/longshore-db/longshore/internal/base/fspath"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const clusterVariable = "LONGSHORE_CLUSTER"

// environment is what every command shares: its streams and the global flags.
type environment struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	json           bool
	usesCluster    bool         // the command has asked for the cluster folder
	cluster        string       // the flag alone; use clusterDir
	dial           rpc.DialFunc // nil for the operating system's
}

type dialKey struct{}

// WithDial returns a context under which [Run] connects to clusters and stores through dial, as a simulation needs.
func WithDial(ctx context.Context, dial rpc.DialFunc) context.Context {
	return context.WithValue(ctx, dialKey{}, dial)
}

func dialOf(ctx context.Context) rpc.DialFunc {
	dial, _ := ctx.Value(dialKey{}).(rpc.DialFunc)
	return dial
}

// clusterDir returns the cluster folder that the user named.
func (env *environment) clusterDir() (string, error) {
	if env.usesCluster = true; env.cluster != "" {
		return env.cluster, nil
	}
	if dir := os.Getenv(clusterVariable); dir != "" {
		return fspath.ResolveParents(dir)
	}
	return "", usagef("no cluster is named: pass --cluster DIR or set %s (`longshore up --dir DIR` starts a local one)", clusterVariable)
}

// folder loads the cluster folder that the user named.
func (env *environment) folder() (*trust.Folder, error) {
	dir, err := env.clusterDir()
	if err != nil {
		return nil, err
	}
	return trust.Load(dir)
}

// printJSON writes value to stdout as one line.
func (env *environment) printJSON(value any) error { return writeJSON(env.stdout, value) }

func writeJSON(out io.Writer, value any) error {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printf writes a line to stdout.
func (env *environment) printf(format string, args ...any) error {
	_, err := fmt.Fprintf(env.stdout, format+"\n", args...)
	return err
}

// result writes value under --json, and otherwise the line.
func (env *environment) result(value any, format string, args ...any) error {
	if env.json {
		return env.printJSON(value)
	}
	return env.printf(format, args...)
}

// logf writes a line to stderr.
func (env *environment) logf(format string, args ...any) {
	_, _ = fmt.Fprintf(env.stderr, format+"\n", args...)
}

// listing prints rows: as JSON objects under --json, and otherwise in aligned columns.
type listing struct {
	env     *environment
	columns *tabwriter.Writer
	header  []string // nil once written
}

// list starts a listing, which the caller must flush.
func (env *environment) list(header ...string) *listing {
	return &listing{env: env, columns: tabwriter.NewWriter(env.stdout, 0, 0, 2, ' ', 0), header: header}
}

// row adds value under --json, and otherwise the cells, made printable.
func (l *listing) row(value any, cells ...any) error {
	if l.env.json {
		return l.env.printJSON(value)
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	if err := l.writeHeader(); err != nil {
		return err
	}
	_, err := fmt.Fprintln(l.columns, strings.Join(texts, "\t"))
	return err
}

func (l *listing) writeHeader() error {
	if l.header == nil || l.env.json {
		return nil
	}
	_, err := fmt.Fprintln(l.columns, strings.Join(l.header, "\t"))
	l.header = nil
	return err
}

func (l *listing) flush() error {
	if err := l.writeHeader(); err != nil {
		return err
	}
	return l.columns.Flush()
}

// isTerminal reports whether a stream is a terminal.
func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
