"""The models that releases 0.1 and 0.2 packaged. The present one follows them in a store's versions."""

EARLIER_PACKAGED_DIGESTS = (
    "0abd0dc83b956f8a044a68b799e14c230e243028897054a0a60f2b51fb851686",  # release 0.1, strict
    "b72379d606224393145737780846d62c3b428b8e9902592e11e8e38ac5aba975",  # release 0.1, balanced
    "b6730ab4942e93db73c6a228773fc2108c3df67e618dacfa2079ba97f4adc912",  # release 0.1, accurate
    "f0d3dfc623459ef929797c854cb805b80c89ee095460e4bd3ee52f88ce5b7d7c",  # release 0.2, strict and balanced
    "0c46c38b2e4fb7a863f0c16233d33ceb7f051df43a9f005ed94e7b5a6a4e735d",  # release 0.2, accurate
)
