"""An outside check of Tidewater's promises. It shares no code with the product.

`run` records what a few traders send and are told while the cluster is under load and faults.
`checks` then judges that record, and sees nothing else. See docs/guarantees.md.
"""
