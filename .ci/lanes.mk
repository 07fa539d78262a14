# What each lane of .ci/run waits for. Lanes that wait for nothing more run side by side.
#
# Some lanes wait only to take turns: the three debug builds share one lock, and the drills would
# crowd the other clusters.

tools tests release:
clippy: tests
released: tests
planted_build: released
lint: tools
rust rust_clusters: tests tools
python aged_python typescript interfaces: tests tools
aged_rust: rust_clusters
rolling: released tools
planted: planted_build
checker: release tools
drills: release python

LANES := tests tools release clippy released planted_build lint rust rust_clusters python \
  aged_python typescript interfaces aged_rust rolling planted checker drills
.DEFAULT_GOAL := all
.PHONY: all $(LANES)
all: $(LANES)
$(LANES):
	@.ci/run --lane $@
