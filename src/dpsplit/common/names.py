"""Names that users type. Unicode spells an accented letter in two ways, which must be one name."""

import unicodedata


def normalize_name(name: str) -> str:
    return unicodedata.normalize("NFC", name)
