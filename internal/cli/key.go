package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	keyVariable = "LONGSHORE_BACKUP_KEY"
	maxKeyFile  = 64 << 10
)

func newKeyCommand(env *environment) *cobra.Command {
	const example = `  longshore key new --to /etc/longshore/backup.key
  longshore serve coordinator --backup-key /etc/longshore/backup.key --data /var/lib/longshore --advertise c1.example:7400`
	var to string
	create := &cobra.Command{
		Use:   "new --to FILE",
		Short: "Make a backup key",
		Long: `Make a random key that encrypts backups, in a file that only you can read. An existing file is never overwritten.

Give it to every coordinator with --backup-key. Keep a copy away from the cluster and from the store:
without it, nobody can read the backups.`,
		Example: example,
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			key := backup.NewKey()
			if err := writeNewFile(to, key.FileText()); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and a key is never overwritten; choose another name", to)
			} else if err != nil {
				return err
			}
			return env.result(map[string]string{"id": key.ID(), "file": to},
				"Wrote backup key %s to %s. Keep a copy elsewhere: without it, nobody can read the backups.", key.ID(), printable(to))
		},
	}
	create.Flags().StringVar(&to, "to", "", "`file` for the key")
	cobra.CheckErr(create.MarkFlagRequired("to"))
	command := &cobra.Command{Use: "key", Short: "Make keys that encrypt backups", Example: example}
	command.AddCommand(create)
	return command
}

// writeNewFile durably creates a private file.
func writeNewFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// keyFlags name a backup key.
type keyFlags struct {
	file      string
	plaintext bool
}

// add is for a command that reads or writes a backup itself.
func (f *keyFlags) add(command *cobra.Command) {
	f.addFile(command)
	command.Flags().BoolVar(&f.plaintext, "plaintext", false, "use no key, although $"+keyVariable+" names one")
	excludes(command, "plaintext", "backup-key")
}

func (f *keyFlags) addFile(command *cobra.Command) {
	command.Flags().StringVar(&f.file, "backup-key", "", "`file` with the key that encrypts backups (default $"+keyVariable+")")
}

func (f *keyFlags) path() string { return cmp.Or(f.file, os.Getenv(keyVariable)) }

// checkNotEmpty refuses a variable that is set but names nothing, as when it was set from another that is not.
func (f *keyFlags) checkNotEmpty() error {
	if _, set := os.LookupEnv(keyVariable); set && !f.plaintext && f.path() == "" {
		return usagef("%s is empty; name the key's file, or unset it", keyVariable)
	}
	return nil
}

// describeEncryption answers whether a backup is encrypted, given its key's id.
func describeEncryption(keyID string) string {
	if keyID == "" {
		return "no"
	}
	return "yes, with key " + printable(keyID)
}

// load returns the key, or nil if none is to be used.
func (f *keyFlags) load() (*backup.Key, error) {
	path := f.path()
	if path == "" || f.plaintext {
		return nil, f.checkNotEmpty()
	}
	if _, err := backup.ParseKey([]byte(path)); err == nil { // no error may quote it
		return nil, usagef("--backup-key and %s take the name of the key's file, not the key", keyVariable)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the backup key: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxKeyFile))
	key, malformed := backup.ParseKey(text)
	if err := cmp.Or(err, malformed); err != nil {
		return nil, fmt.Errorf("read the backup key %s: %w", path, err)
	}
	return key, nil
}

// checkKey is for a job, which uses the coordinators' key. It refuses if the operator's variable names another.
func (a *admin) checkKey(ctx context.Context, plaintext bool) error {
	key, err := (&keyFlags{plaintext: plaintext}).load()
	if key == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	for {
		listed, err := a.ListNodes(ctx, &api.ListNodesRequest{})
		if err != nil {
			return fmt.Errorf("%w; nothing was changed", err)
		}
		for _, node := range listed.Nodes {
			if !node.Leader {
				continue
			}
			if leader, err := a.identify(ctx, node.Address); err == nil && leader.BackupKey == key.ID() {
				return nil
			} else if err == nil {
				return fmt.Errorf("nothing was changed: %w; a job uses only the coordinators' key, so start them all with the same --backup-key, or unset %s",
					otherKey(key, leader), keyVariable)
			}
		}
		parallel.Sleep(ctx, retryPause) // another is about to lead
	}
}

func (a *admin) identify(ctx context.Context, address string) (rpc.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return a.pool.Identify(ctx, address)
}

func otherKey(named *backup.Key, coordinator rpc.Member) error {
	return fmt.Errorf("%w: you name key %s, and %s runs with %s", backup.ErrKey, named.ID(), coordinator.Name, cmp.Or(coordinator.BackupKey, "none"))
}
