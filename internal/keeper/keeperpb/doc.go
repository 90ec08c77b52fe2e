// Package keeperpb holds the messages that the catalog's keepers store and exchange.
package keeperpb
