package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
)

// batchSteps gives the number of arguments after each word of a batch, and what the word adds.
var batchSteps = map[string]struct {
	operands int
	add      func(b *client.Batch, operands [][]byte)
}{
	"if-value":  {2, func(b *client.Batch, o [][]byte) { b.If(o[0], client.Equals(o[1])) }},
	"if-absent": {1, func(b *client.Batch, o [][]byte) { b.If(o[0], client.Absent()) }},
	"put":       {2, func(b *client.Batch, o [][]byte) { b.Put(o[0], o[1]) }},
	"delete":    {1, func(b *client.Batch, o [][]byte) { b.Delete(o[0]) }},
}

func newBatchCommand(env *environment) *cobra.Command {
	var flags dataFlags
	command := &cobra.Command{
		Use:   "batch TABLE STEP...",
		Short: "Change several keys of one key group at one moment",
		Long: `Make all of some writes at one moment if all the conditions hold, and otherwise
none. Every key must begin with the same {{NAME}}. A step is one of:

  if-value KEY VALUE
  if-absent KEY
  put KEY VALUE
  delete KEY

An error that says "outcome unknown" means that the whole batch may still take
effect. After any other error, nothing was changed.`,
		Example: `  longshore batch stock if-value '{{bolts}}left' 5 put '{{bolts}}left' 4 put '{{bolts}}order/1001' 1`,
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			steps, err := parseBatch(&flags, args[1:])
			if err != nil {
				return err
			}
			return flags.withClient(env, func(c *client.Client) error {
				batch := c.Batch(args[0])
				for _, addTo := range steps {
					addTo(batch)
				}
				return batch.Commit(command.Context())
			})
		},
	}
	flags.addTo(command)
	return command
}

func parseBatch(flags *dataFlags, words []string) (steps []func(*client.Batch), err error) {
	for len(words) > 0 {
		step, known := batchSteps[words[0]]
		if !known {
			return nil, usagef("%q is not a step; use if-value, if-absent, put or delete", words[0])
		}
		if len(words) <= step.operands {
			return nil, usagef("%s needs %s after it", words[0], counted(step.operands, "argument"))
		}
		operands := make([][]byte, step.operands)
		for i := range operands {
			if operands[i], err = flags.decode(fmt.Sprintf("%q", words[1+i]), words[1+i]); err != nil {
				return nil, err
			}
		}
		steps, words = append(steps, func(b *client.Batch) { step.add(b, operands) }), words[1+step.operands:]
	}
	return steps, nil
}
