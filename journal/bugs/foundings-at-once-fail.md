# Of several foundings at once, all but one failed

Found by a model that ran four `worldkeep found` together, as a script on each machine would. Three ended with "another command is under way". A node now waits
for the other founding, and then answers as it would to a later repeat. Founding beside one or two emptied disks already changed nothing.
