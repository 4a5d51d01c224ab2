"""Expected failures that accept only the assertion of their own bug.

@pytest.mark.xfail(reason="bug NUMBER: ...", raises=OpenBugError)
def test_...():
    ...  # an error or a failed assertion here fails the test
    with expect_open_bug():
        assert actual == expected
"""

import contextlib


class OpenBugError(Exception):
    """The assertion that shows an open bug has failed."""


@contextlib.contextmanager
def expect_open_bug():
    try:
        yield
    except AssertionError as error:
        raise OpenBugError(str(error)) from error
