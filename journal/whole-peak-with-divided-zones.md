# The whole peak with divided zones

## Questions

One machine shows that a [divided zone](divided-zones.md) serves three times Delhi's peak. It cannot answer these:

1. Does the whole peak on 128 hosts now keep P1-P5, in a run that is checked?
2. If not, which resource ends first, and on which hosts?
3. Do false slow links, resent calls and remote polls still multiply the work?
