"""Basic and Digest authentication (RFC 7617 and 7616), with as few failed attempts as possible."""

import base64
import hashlib
import re
import secrets

# In the order of preference. A camera that also offers SHA-256 may hold only the MD5 hash of an older password.
_HASH_NAMES = {"md5": "md5", "sha-256": "sha256", "sha-512-256": "sha512_256"}
_FIELD_PATTERN = re.compile(r'([\w-]+)(?:\s*=\s*(?:"((?:[^"\\]|\\.)*)"|([^,\s]*)))?')


class Authenticator:
    """Strings hold one byte per character, like the headers of a `Message`."""

    def __init__(self, user: str, password: str) -> None:
        self._user = user
        self._password = password
        self._challenge: dict[str, str] = {}
        self._nonce_count = 0
        self.is_password_accepted = False

    @property
    def has_credentials(self) -> bool:
        return bool(self._user or self._password)

    def record_success(self) -> None:
        self.is_password_accepted = bool(self._challenge)

    def accept_challenge(self, headers: list[str]) -> bool:
        """Take the WWW-Authenticate headers of a 401 response, and return whether to repeat its request."""
        challenges = [challenge for header in headers for challenge in _parse_challenges(header)]
        challenge = min(challenges, key=_rank_challenge, default=None)
        if challenge is None or not self.has_credentials:
            return False
        is_stale = self.is_password_accepted or challenge.get("stale", "").lower() == "true"
        may_repeat = not self._challenge or (is_stale and challenge.get("nonce") != self._challenge.get("nonce"))
        self._challenge = challenge
        self._nonce_count = 0
        self.is_password_accepted = False
        return may_repeat

    def build_header(self, method: str, url: str) -> str:
        """Return the value of the Authorization header, which is empty before the first challenge."""
        if not self._challenge:
            return ""
        if self._challenge["scheme"] == "basic":
            return "Basic " + base64.b64encode(f"{self._user}:{self._password}".encode("latin-1")).decode()
        return self._build_digest_header(method, url)

    def _build_digest_header(self, method: str, url: str) -> str:
        def compute_hash(*values: str) -> str:
            return hashlib.new(_HASH_NAMES[_get_algorithm(challenge)], ":".join(values).encode("latin-1")).hexdigest()

        challenge = self._challenge
        realm = challenge.get("realm", "")
        nonce = challenge.get("nonce", "")
        client_nonce = secrets.token_hex(8)
        quoted_fields = {"username": self._user, "realm": realm, "nonce": nonce, "uri": url}
        plain_fields = {"algorithm": challenge["algorithm"]} if "algorithm" in challenge else {}
        secret = compute_hash(self._user, realm, self._password)
        if challenge.get("algorithm", "").lower().endswith("-sess"):
            secret = compute_hash(secret, nonce, client_nonce)
        if "auth" in re.split(r"[, ]+", challenge.get("qop", "").lower()):
            self._nonce_count += 1
            count = f"{self._nonce_count:08x}"
            response = compute_hash(secret, nonce, count, client_nonce, "auth", compute_hash(method, url))
            quoted_fields |= {"response": response, "cnonce": client_nonce}
            plain_fields |= {"qop": "auth", "nc": count}
        else:
            quoted_fields["response"] = compute_hash(secret, nonce, compute_hash(method, url))
        if "opaque" in challenge:
            quoted_fields["opaque"] = challenge["opaque"]
        fields = {name: '"' + re.sub(r'(["\\])', r"\\\1", value) + '"' for name, value in quoted_fields.items()}
        return "Digest " + ", ".join(f"{name}={value}" for name, value in (fields | plain_fields).items())


def _parse_challenges(header: str) -> list[dict[str, str]]:
    """Return the supported challenges of one header. A name without a value is the scheme of the next one."""
    challenges: list[dict[str, str]] = []
    for match in _FIELD_PATTERN.finditer(header):
        name, quoted_value, plain_value = match.groups()
        if quoted_value is None and plain_value is None:
            challenges.append({"scheme": name.lower()})
        elif challenges:
            challenges[-1].setdefault(name.lower(), plain_value or re.sub(r"\\(.)", r"\1", quoted_value or ""))
    return [
        each for each in challenges if each["scheme"] in ("basic", "digest") and _get_algorithm(each) in _HASH_NAMES
    ]


def _get_algorithm(challenge: dict[str, str]) -> str:
    return (challenge.get("algorithm") or "md5").lower().removesuffix("-sess")


def _rank_challenge(challenge: dict[str, str]) -> tuple[bool, int]:
    return challenge["scheme"] == "basic", list(_HASH_NAMES).index(_get_algorithm(challenge))
