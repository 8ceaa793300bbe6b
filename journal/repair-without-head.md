# A repair cannot accept a boundary block without its head

This was suspected from reading `RepairFetcher`. A test that tried to serve such a block could not build it: the constructor of
`ArchivedBlock` refuses it with "a boundary block needs a head".
