package coordinator

import (
	"strings"

	"github.com/longshore-db/longshore/api"
)

// identify says which process an operator means to remove or give up. A node and a coordinator may
// share a name, such as their machine's, and must then be given as node/NAME or coordinator/NAME.
// The role is "" if nothing has the name.
func (c *coordinator) identify(given string) (role, name string, _ error) {
	var isNode bool
	c.read(func() { isNode = c.catalog.Node(given) != nil })
	switch isCoordinator := c.quorum.Seats(given); {
	case isNode && isCoordinator:
		return "", "", api.Errorf(api.Reason_REASON_REFUSED,
			"a node and a coordinator are both named %q; write %s/%[1]s or %[3]s/%[1]s", given, api.RoleNode, api.RoleCoordinator)
	case isNode:
		return api.RoleNode, given, nil
	case isCoordinator:
		return api.RoleCoordinator, given, nil
	}
	if role, name, _ := strings.Cut(given, "/"); name != "" && (role == api.RoleNode || role == api.RoleCoordinator) {
		return role, name, nil
	}
	return "", given, nil
}
