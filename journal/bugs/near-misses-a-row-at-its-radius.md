# `NEAR` missed a row at its radius

**Found by** a model that tested views and queries.

**How it showed.** With cells of 2.2 and a radius of 11, an avatar at 33 did not see a monster at 44.

**Cause.** 33 / 2.2 rounds to just below 15, and 44 / 2.2 to 20. So the cells were six apart, where the radius reached five.

**Fix.** If a float cannot hold each cell's start exactly, the reach allows for rounding. The size itself stays, since it is in logged schemas.

**Cost.** With such a size, and a radius that is a whole number of cells, a view has one more ring of cells.

**Test.** `the_cells_in_reach_have_every_coordinate_within_the_radius` in `engine/query`.
