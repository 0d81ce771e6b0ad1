"""Keeps names and messages from users, hooks and the store from acting as control codes."""


def make_printable(text: str) -> str:
    """Replace control, format and surrogate characters, newlines included, with escapes."""
    if text.isprintable():
        return text
    return "".join(
        character if character.isprintable() else ascii(character)[1:-1] for character in text
    )


def shorten_text(text: str, max_length: int) -> str:
    return text if len(text) <= max_length else text[: max_length - 3] + "..."
