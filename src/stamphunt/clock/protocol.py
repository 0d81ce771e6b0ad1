"""The RPC methods of the reference clock, which every `clock-N` serves."""

from msgspec import Struct

from stamphunt.transport.method import Method


class ClockEpoch(Struct, frozen=True, kw_only=True):
    """A period in which the reference time is the time of one machine's clock plus `offset`."""

    number: int
    node: int  # the history node that answers exchanges
    clock_id: int
    offset: int
    reserved_at: int  # the reference time at which `limit` was chosen
    limit: int  # all times of this epoch are below it, and the next epoch starts there
    is_only_clock: bool  # no other clock can start an epoch while this one runs


class ClockReading(Struct, frozen=True, array_like=True):
    reference_time: int
    epoch: ClockEpoch


# A node that is not the reference forwards the request, and takes over if that fails.
READ_CLOCK: Method[None, ClockReading] = Method("clock.read", None, ClockReading)
READ_OWN_CLOCK: Method[None, ClockReading] = Method("clock.read_own", None, ClockReading)
# The number of an epoch that was the newest one at some time during the call.
CONFIRM_EPOCH: Method[None, int] = Method("clock.confirm_epoch", None, int)
# This node has answered no exchange in an epoch with a larger number.
GET_KNOWN_EPOCH: Method[None, int] = Method("clock.get_known_epoch", None, int)
