# Fixes that are not finished

These patches are not applied, and may need rebasing.


Campaign seeds 71000001 to 71003000 ran on `99516011`, and 2,993 passed. A kill missed a child at a venue with too few sessions in 71000840, 71000895, 71001387, 71001655 and 71002406. Orders [stayed paused](../bugs/pages-took-every-query.md) in 71000115 and 71001930.
