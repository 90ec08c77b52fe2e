// Package formats holds backups and stopped clusters that earlier releases wrote, and tests that
// this one still reads them. It has no code of its own.
//
// Each testdata/NAME.zip is one set, and is never changed once its release is out. To add one:
//
//	go test ./test/formats -run TestANewSet -save NAME
//
// testdata/repositories has sets of recovery points, in backup format 2 and later:
//
//	go test ./test/formats -run TestNewRepositories -save-repositories NAME
//
// The sets in testdata/unfinished were stopped amid a rebuild of the catalog, and must be refused.
package formats
