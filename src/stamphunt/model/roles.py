"""The roles that a node can have."""

from typing import Literal

Role = Literal["server", "checker", "coordinator", "client"]
