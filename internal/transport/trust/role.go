package trust

import "fmt"

// Role is the kind of work that a certificate is for. Package access says what each may do.
type Role string

// The roles. Coordinators use Node.
const (
	Client   Role = "client"
	Monitor  Role = "monitor"
	Operator Role = "operator"
	Node     Role = "node"
)

// CoordinatorKind is what operators write in place of the role for a [Holder] that is a coordinator.
const CoordinatorKind = "coordinator"

// ParseRole reads a role's name.
func ParseRole(name string) (Role, error) {
	switch role := Role(name); role {
	case Client, Monitor, Operator, Node:
		return role, nil
	}
	return "", fmt.Errorf("unknown role %q: use client, monitor, operator, node or coordinator", name)
}
