"""The replicated store: three etcd members, each started and served by a supervisor."""
