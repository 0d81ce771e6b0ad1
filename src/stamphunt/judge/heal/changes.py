"""Tells the readers of the rule's state which blocks have changed, so that none scans them all."""


class BlockChanges:
    def __init__(self) -> None:
        self._by_reader: dict[object, set[int]] = {}

    def add_address(self, address: int) -> None:
        for addresses in self._by_reader.values():
            addresses.add(address)

    def take_addresses(self, reader: object) -> set[int] | None:
        """Return those since the last call with `reader`, or None if any block may have changed."""
        addresses, self._by_reader[reader] = self._by_reader.get(reader), set()
        return addresses

    def drop_readers(self, min_count: int = 0) -> None:
        """Forget the readers with `min_count` addresses or more. Their next call returns None."""
        readers = self._by_reader.items()
        self._by_reader = {key: item for key, item in readers if len(item) < min_count}
