package cli

import (
	"encoding/base64"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// dataFlags are the flags of the commands that use the client API.
type dataFlags struct {
	timeout time.Duration
	base64  bool
}

func (f *dataFlags) addTimeout(command *cobra.Command, timeout time.Duration) {
	command.Flags().DurationVar(&f.timeout, "timeout", timeout, "how long to keep trying each request")
}

// addTo registers the flags of a command that takes keys.
func (f *dataFlags) addTo(command *cobra.Command) {
	f.addTimeout(command, client.DefaultTimeout)
	command.Flags().BoolVar(&f.base64, "base64", false, "keys and values on the command line are in base64")
}

// decode returns the bytes that a key or value on the command line stands for.
func (f *dataFlags) decode(what, text string) ([]byte, error) {
	if !f.base64 {
		return []byte(text), nil
	}
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, usagef("with --base64, %s must be standard, padded base64: %w", what, err)
	}
	return data, nil
}

// withClient runs use with a client of the cluster that the user named.
func (f *dataFlags) withClient(env *environment, use func(*client.Client) error) error {
	if f.timeout <= 0 {
		return usagef("--timeout must be positive, such as 30s")
	}
	dir, err := env.clusterDir()
	if err != nil {
		return err
	}
	c, err := client.Open(dir, client.WithTimeout(f.timeout), client.WithDialer(env.dial))
	if err != nil {
		return err
	}
	defer c.Close()
	if err := use(c); err != nil {
		return err
	}
	if folder, err := trust.Load(dir); err == nil && folder.IsNew() { // only a founded cluster serves a client
		_ = folder.RecordFounded() // a folder that cannot be written to founds nothing
	}
	return nil
}

// addIfValue registers the flag that ifValue reads.
func addIfValue(command *cobra.Command) {
	command.Flags().String("if-value", "", "only if the key now has this `value`, which may be empty")
}

// ifValue returns the condition that --if-value gives, or nil without that flag.
func (f *dataFlags) ifValue(command *cobra.Command) (*client.Condition, error) {
	flag := command.Flag("if-value")
	if !flag.Changed {
		return nil, nil
	}
	value, err := f.decode("--if-value", flag.Value.String())
	return new(client.Equals(value)), err
}
