// Package wire holds the messages that replication hosts exchange and store.
package wire
