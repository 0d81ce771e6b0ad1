"""The roles that a node can have."""

from typing import Literal, get_args

Role = Literal["server", "checker", "coordinator", "client"]
ROLES: tuple[Role, ...] = get_args(Role)
