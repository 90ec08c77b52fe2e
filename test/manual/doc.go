// Package manual has only tests, of the documents' length and links.
package manual
