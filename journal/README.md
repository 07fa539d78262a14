# Design journal

Each file here records one decision: the problem, every option tried with its numbers, and what failed. [bugs/](bugs) has a file for each bug.

The commits between `8ab3d3f9` and `ae177bf9` were lost, and only their result survives, as `ae177bf9`. So these commits, which some entries name, cannot be checked out, and nor can the losing designs that they held:
`05bff15e`, `31fcfe80`, `39ac2013`, `3db7e9a2`, `50677148`, `55d577ee`, `6e730350`, `7fde50f5`, `af0b5265`, `cde4a9de`, `eb0f3068`, `efc80d86`, `f772a4cc` and `fc321446`.
