# A coordinator crashed when a node joined just as its leadership ended

CI found this, during `recover --catalog`. A node's registration was applied after the leader had stopped keeping its view. The call then started a session on that view, which lacked the node.

Both steps of a session's start now check, under the lock, that the leadership has not ended. [A later search](calls-that-outlive-a-leadership.md) covered the other calls.
