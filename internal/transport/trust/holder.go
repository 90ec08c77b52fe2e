package trust

import (
	"cmp"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/backup"
)

// A Holder is who a certificate was issued to, and with what limits.
//
// The name is the certificate's common name, and the role its organizational unit. A client with limits has the
// unit limitedUnit instead, and one URI that lists them. Releases that know no limits do not know that unit
// either, so they allow it nothing. In the same way, a limit that this release does not know leaves no role.
//
// A named holder of the node role is one process: see [ProcessOf]. A coordinator has the same unit as a node, and the URI coordinatorURI.
type Holder struct {
	// Name is what logs show and revocations match. A certificate that stores none goes by SharedName if it is
	// a node's, and otherwise by its role and a hash of its signed part.
	Name string
	// FormerNames are also matched by revocations: see formerNames. A renewal stores them as the certificate's organizations.
	FormerNames []string
	Role        Role
	Tables      []string // globs; none means every table
	ReadOnly    bool
	// ManageTables lets a client create, drop and rename tables, within Tables.
	ManageTables bool
	// Coordinator says that a named holder of the node role is a coordinator, and no node.
	Coordinator bool
}

// SharedName is the name of every node certificate that stores none. Such a certificate passes for any node or coordinator.
const SharedName = "shared-node"

const (
	limitedUnit    = "limited-client"
	coordinatorURI = "longshore:coordinator"
	// These keep a certificate well within a TLS handshake, and the check of a request short.
	maxGlobs     = 64
	maxGlobBytes = 8 << 10
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@:-]{0,63}$`)

// CheckName refuses a name that no revocable credentials can have.
func CheckName(name string) error {
	if _, err := ParseRole(name); err == nil {
		return fmt.Errorf("%q is a role, and cannot be the name of credentials", name)
	}
	if !validName.MatchString(name) {
		return fmt.Errorf("%.80q cannot be the name of credentials: use up to 64 of A-Z, a-z, 0-9 and . _ @ : -, beginning with a letter or digit", name)
	}
	return nil
}

// Check refuses a holder that no certificate can be issued to.
func (h Holder) Check() error {
	if _, err := ParseRole(string(h.Role)); err != nil {
		return err
	}
	size := 0
	for _, glob := range h.Tables {
		size += len(glob)
	}
	switch {
	case h.ManageTables && h.Role != Client:
		return fmt.Errorf("--manage-tables is only for the client role, and this is the %s role", h.Role)
	case h.ManageTables && h.ReadOnly:
		return errors.New("read-only credentials cannot manage tables")
	case h.limited() && h.Role != Client:
		return fmt.Errorf("only the client role can be read-only or limited to some tables, and this is the %s role", h.Role)
	case len(h.Tables) > maxGlobs || size > maxGlobBytes:
		return fmt.Errorf("credentials may have %d table patterns, of %d bytes in all", maxGlobs, maxGlobBytes)
	case h.Coordinator && (h.Role != Node || h.Name == ""):
		return errors.New("a coordinator's credentials need its name: pass --name")
	case h.Name == SharedName:
		return fmt.Errorf("%q stands for all node credentials that have no name; choose another", h.Name)
	}
	if _, err := backup.CompileGlobs(h.Tables); err != nil || h.Name == "" {
		return err
	}
	return CheckName(h.Name)
}

// plainScope matches a pattern whose only wildcard is the star, and that has no bare comma. A backslash must make a special character plain.
var plainScope = regexp.MustCompile(`^(\\[*?[\],\\]|[^?[,\\])*$`)

// checkNewScope refuses a pattern that may cover other names than it seems to. Earlier releases issued such, and they can be renewed.
func (h Holder) checkNewScope() error {
	for _, pattern := range h.Tables {
		if !plainScope.MatchString(pattern) {
			return fmt.Errorf(`the table pattern %q may not mean what it seems to: * is the only wildcard of a scope; `+
				`repeat --tables for several patterns, and put \ before a ?, [, comma or \ that is part of a name`, pattern)
		}
	}
	return nil
}

// Describe returns a phrase such as `read-only client credentials "billing" for the tables ["billing/*"]`.
func (h Holder) Describe() string {
	text := h.Kind() + " credentials"
	if h.ReadOnly {
		text = "read-only " + text
	}
	if h.Name != "" {
		text += fmt.Sprintf(" %q", h.Name)
	}
	if len(h.Tables) > 0 {
		text += fmt.Sprintf(" for the tables %q", h.Tables)
	}
	if h.ManageTables {
		text += " with --manage-tables"
	}
	return text
}

// Kind returns the holder's role as operators write it, which tells a coordinator from a node.
func (h Holder) Kind() string {
	if h.Coordinator {
		return CoordinatorKind
	}
	return string(h.Role)
}

// ProcessOf returns the process that named credentials of the node role are for. That is their name up to
// its last @, so that node-1 can go on with node-1@2 once node-1 is revoked.
func ProcessOf(name string) string {
	if at := strings.LastIndex(name, "@"); at >= 0 {
		return name[:at]
	}
	return name
}

// CheckIs fails unless the credentials pass for the node or coordinator with a name.
func (h Holder) CheckIs(name string, coordinator bool) error {
	if h.Role == Node && (h.Name == SharedName || ProcessOf(h.Name) == name && h.Coordinator == coordinator) {
		return nil
	}
	return fmt.Errorf("the %s are not those of the %s %.80q", h.Describe(), Holder{Role: Node, Coordinator: coordinator}.Kind(), name)
}

// MayCoordinate reports whether the credentials pass for some coordinator.
func (h Holder) MayCoordinate() bool { return h.Coordinator || h.Role == Node && h.Name == SharedName }

// Names returns every name that revokes the holder's credentials.
func (h Holder) Names() []string { return append([]string{h.Name}, h.FormerNames...) }

func (h Holder) limited() bool { return h.ReadOnly || h.ManageTables || len(h.Tables) > 0 }

// limits returns the same URI for the same limits.
func (h Holder) limits() *url.URL {
	query := url.Values{"tables": slices.Compact(slices.Sorted(slices.Values(h.Tables)))}
	if h.ReadOnly {
		query.Set("read-only", "true")
	}
	if h.ManageTables {
		query.Set("manage-tables", "true")
	}
	return &url.URL{Scheme: "longshore", Opaque: "limits", RawQuery: query.Encode()}
}

// template returns a certificate with only the fields that describe h.
func (h Holder) template() *x509.Certificate {
	cert := &x509.Certificate{Subject: pkix.Name{CommonName: cmp.Or(h.Name, "Longshore "+string(h.Role)), OrganizationalUnit: []string{string(h.Role)}}}
	cert.Subject.Organization = h.FormerNames
	if h.Coordinator {
		uri, _ := url.Parse(coordinatorURI) // a constant
		cert.URIs = []*url.URL{uri}
	}
	if h.limited() {
		cert.Subject.OrganizationalUnit, cert.URIs = []string{limitedUnit}, []*url.URL{h.limits()}
	}
	return cert
}

// HolderOf returns a certificate's holder. It is zero, and may do nothing, if this release cannot read all of it.
func HolderOf(cert *x509.Certificate) Holder {
	h := issuedTo(cert)
	if h.Name == "" && h.Role == Node {
		h.Name = SharedName
	} else if h.Name == "" && h.Role != "" {
		former, err := formerNames(h.Role, cert)
		if err != nil {
			return Holder{}
		}
		h.Name, h.FormerNames = fingerprintName(h.Role, cert.RawTBSCertificate), former
	}
	return h
}

// issuedTo is the inverse of template.
func issuedTo(cert *x509.Certificate) (h Holder) {
	units := cert.Subject.OrganizationalUnit
	switch {
	case len(units) != 1:
	case units[0] != limitedUnit:
		h.Role, _ = ParseRole(units[0])
	case len(cert.URIs) == 1:
		query := cert.URIs[0].Query()
		read := Holder{Role: Client, Tables: query["tables"], ReadOnly: query.Has("read-only"), ManageTables: query.Has("manage-tables")}
		if read.limited() && read.limits().String() == cert.URIs[0].String() {
			h = read
		}
	}
	if h.Role != "" && CheckName(cert.Subject.CommonName) == nil {
		// The fifth release put the name in the serial number when it renewed a certificate with FormerNames.
		h.Name, h.FormerNames = cmp.Or(cert.Subject.SerialNumber, cert.Subject.CommonName), cert.Subject.Organization
		h.Coordinator = h.Role == Node && len(cert.URIs) == 1 && cert.URIs[0].String() == coordinatorURI
	}
	return h
}
